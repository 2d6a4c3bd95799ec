//! Sets and lists the quotas of directories.

use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::quota::{ListQuotas, QuotaLimits, QuotaStatus};
use piecelog_proto::{GroupId, Result};

use crate::Client;

impl Client {
    /// Replaces the limits of the directory `path`, which apply once this returns. It visits every
    /// file below `path`, and needs an admin token.
    pub async fn set_quota(&self, path: &str, limits: QuotaLimits) -> Result<()> {
        self.change_quota(path, Some(limits)).await
    }

    pub async fn remove_quota(&self, path: &str) -> Result<()> {
        self.change_quota(path, None).await
    }

    /// Returns the quotas of `path` and of the directories above and below it, ordered by path.
    pub async fn list_quotas(&self, path: &str) -> Result<Vec<QuotaStatus>> {
        let request = ListQuotas { location: Location::parse(path)?, includes_descendants: true };
        self.explain_absence(path, self.session.query_group(GroupId::ROOT, &request).await).await
    }

    /// Returns the quotas that limit `location`, ordered by path.
    pub async fn list_enclosing_quotas(&self, location: Location) -> Result<Vec<QuotaStatus>> {
        let request = ListQuotas { location, includes_descendants: false };
        self.session.query_group(GroupId::ROOT, &request).await
    }

    async fn change_quota(&self, path: &str, limits: Option<QuotaLimits>) -> Result<()> {
        let change = NamespaceChange::SetQuota { location: Location::parse(path)?, limits };
        self.change_namespace(change).await.map(drop)
    }
}
