//! Checks that the sites of a new cluster let it survive the loss of any one of them.

use std::collections::BTreeMap;

use piecelog_proto::cluster::{NodeRoles, RedundancyScheme};
use piecelog_proto::{Result, require};

/// The number of nodes with each role in each site.
pub struct SiteLayout<'a> {
    log_counts: BTreeMap<&'a str, usize>,
    storage_counts: BTreeMap<&'a str, usize>,
}

impl<'a> SiteLayout<'a> {
    /// Takes the name, the site and the roles of each node. Fails if only some nodes have a site.
    pub fn new(nodes: impl Iterator<Item = (&'a str, Option<&'a str>, NodeRoles)>) -> Result<Self> {
        let (mut log_counts, mut storage_counts, mut unassigned) =
            (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for (name, site, roles) in nodes {
            let Some(site) = site else {
                unassigned.push(name);
                continue;
            };
            for (counts, has_role) in
                [(&mut log_counts, roles.log), (&mut storage_counts, roles.storage)]
            {
                if has_role {
                    *counts.entry(site).or_default() += 1;
                }
            }
        }
        require!(
            unassigned.is_empty() || (log_counts.is_empty() && storage_counts.is_empty()),
            "the nodes {unassigned:?} have no site, but others have one"
        );
        Ok(Self { log_counts, storage_counts })
    }

    fn has_several_sites(&self) -> bool {
        let mut sites = self.log_counts.keys().chain(self.storage_counts.keys());
        sites.next().is_some_and(|first| sites.any(|site| site != first))
    }

    /// Fails if the layout has several sites, and would not survive the loss of each.
    pub fn validate(&self, voter_count: usize) -> Result<()> {
        if !self.has_several_sites() {
            return Ok(());
        }
        let Self { log_counts, storage_counts } = self;
        let max_count = voter_count / 2;
        require!(
            log_counts.values().map(|&count| count.min(max_count)).sum::<usize>() >= voter_count,
            "the loss of a site would stop the cluster: a site may have at most {max_count} of \
             {voter_count} voters, but the log nodes per site are {log_counts:?}. Log nodes must be \
             in at least three sites, of which one may be a single small node with role=log"
        );
        let copy_count = RedundancyScheme::MIRRORED_REPLICATED.slot_count();
        require!(
            storage_counts.len() > 2
                || storage_counts.values().filter(|&&count| count >= copy_count).count() == 2,
            "the loss of a site would lose data: the storage nodes per site are {storage_counts:?}, \
             but must be at least {copy_count} in each of two sites, or be in three sites"
        );
        Ok(())
    }

    /// Returns the losses that a valid layout survives, as sentences.
    pub fn describe_survival(&self) -> String {
        let sites = Vec::from_iter(self.storage_counts.keys().copied()).join(", ");
        match self.storage_counts.len() {
            _ if !self.has_several_sites() => {
                "The cluster survives the loss of any one node, but not that of its site."
                    .to_owned()
            }
            2 => format!(
                "The cluster survives the loss of any one node or site. Each of {sites} stores all \
                 data, so the smaller one limits the capacity."
            ),
            _ => format!(
                "The cluster survives the loss of any one node or site. The copies of each piece are \
                 in three different ones of {sites}."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `text` has one word for each node: its site or `-`, and then `l` or `s` if it has only one role.
    fn validate_layout(text: &str, voter_count: usize) -> Result<()> {
        let nodes = text.split(' ').map(|word| {
            let roles = NodeRoles { log: !word.ends_with('s'), storage: !word.ends_with('l') };
            (word, Some(&word[..1]).filter(|&site| site != "-"), roles)
        });
        SiteLayout::new(nodes)?.validate(voter_count)
    }

    #[test]
    fn a_layout_with_several_sites_must_survive_the_loss_of_each() {
        for (text, voter_count) in
            [("- - -", 3), ("a a a", 3), ("a b c", 3), ("a as b bs cl", 3), ("a a b b cl", 5)]
        {
            validate_layout(text, voter_count).unwrap();
        }
        for (text, voter_count, expected) in [
            ("a b -", 3, "have no site"),
            ("a a b b", 3, "would stop the cluster"),
            ("a a a b bs cl", 5, "would stop the cluster"),
            ("a a b cl", 3, "would lose data"),
            ("a a a bl cl", 3, "would lose data"),
        ] {
            let message = validate_layout(text, voter_count).unwrap_err().message;
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
