//! Sets and lists the quotas of directories.

use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::quota::{ListQuotas, QuotaLimits, QuotaStatus};
use piecelog_proto::{GroupId, Result};

use crate::Client;

impl Client {
    /// Replaces the limits of the directory `path`, which apply once this returns. It visits every
    /// file below `path`, and needs an admin token.
    pub async fn set_quota(&self, path: &str, limits: QuotaLimits) -> Result<()> {
        self.change_quota(path, Some(limits), [false; 2]).await
    }

    /// Like [`Self::set_quota`], but a limit that is `None` in `changes` stays as it is. Returns both
    /// limits, apart from concurrent changes.
    pub async fn update_quota(&self, path: &str, changes: QuotaLimits) -> Result<QuotaLimits> {
        let id = self.lookup_entry(path, false).await?.id;
        let mut quotas = self.list_enclosing_quotas(id.into()).await?.into_iter();
        let old = quotas
            .find(|quota| quota.directory == id)
            .map(|quota| quota.limits)
            .unwrap_or_default();
        let QuotaLimits { max_bytes, max_files } = changes;
        let limits = QuotaLimits {
            max_bytes: max_bytes.or(old.max_bytes),
            max_files: max_files.or(old.max_files),
        };
        self.change_quota(path, Some(limits), [max_bytes.is_none(), max_files.is_none()]).await?;
        Ok(limits)
    }

    pub async fn remove_quota(&self, path: &str) -> Result<()> {
        self.change_quota(path, None, [false; 2]).await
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

    async fn change_quota(
        &self,
        path: &str,
        limits: Option<QuotaLimits>,
        [keeps_max_bytes, keeps_max_files]: [bool; 2],
    ) -> Result<()> {
        let location = Location::parse(path)?;
        let change =
            NamespaceChange::SetQuota { location, limits, keeps_max_bytes, keeps_max_files };
        self.change_namespace(change).await.map(drop)
    }
}
