//! Checks that paths and tags appear and disappear in real-time order.
//!
//! In a history, each name is added at most once, so it is absent, then present, then absent.
//! A rename over a file removes its path, but none of its tags.

use std::collections::BTreeMap;

use piecelog_proto::ErrorKind;

use super::CheckOptions;
use crate::{Call, CheckReport, Operation, Promise, Selector};

/// A path, or a path and the name of a tag.
type Name<'a> = (&'a str, Option<&'a str>);

#[derive(Default)]
struct Lifecycle<'a> {
    /// The call that adds the name, or one per rank of a collective tag. A path that the history
    /// does not create has none.
    additions: Vec<&'a Operation>,
    /// The operations that may have removed the name.
    removals: Vec<&'a Operation>,
    /// The operations during which the name was present, and those that found it absent.
    hits: Vec<&'a Operation>,
    misses: Vec<&'a Operation>,
}

pub fn check_names(operations: &[&Operation], options: &CheckOptions, report: &mut CheckReport) {
    for (name, lifecycle) in collect_lifecycles(operations) {
        let result = lifecycle.check_hits(options).and_then(|()| lifecycle.check_misses(options));
        if let Err(message) =
            result.and_then(|()| name.1.map_or(Ok(()), |_| lifecycle.check_tagged_version()))
        {
            report.add_violation(Promise::Naming, message);
        }
    }
}

fn collect_lifecycles<'a>(operations: &[&'a Operation]) -> BTreeMap<Name<'a>, Lifecycle<'a>> {
    let mut lifecycles = BTreeMap::<Name, Lifecycle>::new();
    for &operation in operations {
        let (required_name, added_name) = get_names(operation);
        if let Some(name) = added_name {
            let lifecycle = lifecycles.entry(name).or_default();
            lifecycle.additions.push(operation);
            lifecycle.hits.extend(operation.reply().map(|_| operation));
        }
        if let Some(name) = required_name {
            let lifecycle = lifecycles.entry(name).or_default();
            match operation.error_kind() {
                None => lifecycle.hits.push(operation),
                Some(ErrorKind::NotFound) => lifecycle.misses.push(operation),
                Some(ErrorKind::VersionNotFound | ErrorKind::VersionExpired)
                    if name.1.is_some() =>
                {
                    lifecycle.misses.push(operation);
                }
                Some(_) => {}
            }
            let is_removal = matches!(
                operation.call,
                Call::Remove | Call::Rename { .. } | Call::RenameOver | Call::RemoveTag { .. }
            );
            lifecycle
                .removals
                .extend((is_removal && operation.may_have_effect()).then_some(operation));
        }
    }
    lifecycles
}

/// Returns the name that `operation` needs to find, and the name that it adds.
fn get_names(operation: &Operation) -> (Option<Name<'_>>, Option<Name<'_>>) {
    let path = operation.path.as_str();
    match (&operation.call, operation.call.selector()) {
        (Call::Create | Call::Clone { .. }, _) => (None, Some((path, None))),
        (Call::Rename { target }, _) => (Some((path, None)), Some((target, None))),
        (Call::AddTag { name, .. }, _) => (Some((path, None)), Some((path, Some(name)))),
        (Call::RemoveTag { name } | Call::LookupBackup { tag: name }, _)
        | (_, Some(Selector::Tag(name))) => (Some((path, Some(name))), None),
        (_, Some(Selector::Pinned { .. })) if operation.reply().is_some() => (None, None),
        _ => (Some((path, None)), None),
    }
}

impl Lifecycle<'_> {
    fn check_hits(&self, options: &CheckOptions) -> Result<(), String> {
        for hit in &self.hits {
            let is_missing = |addition: &&&Operation| {
                !addition.may_have_effect() || options.precedes(hit, addition)
            };
            if let Some(addition) = self.additions.iter().find(is_missing) {
                return Err(format!("{hit} found a name that {addition} had not added"));
            }
            let is_complete =
                |removal: &&&Operation| removal.reply().is_some() && options.precedes(removal, hit);
            if let Some(removal) = self.removals.iter().find(is_complete) {
                return Err(format!("{hit} found a name after {removal}"));
            }
        }
        Ok(())
    }

    fn may_have_expired(&self, time_us: u64) -> bool {
        self.additions.iter().any(|addition| match addition.call {
            Call::AddTag { ttl_us: Some(ttl_us), .. } => {
                addition.start_us.saturating_add(ttl_us) <= time_us
            }
            _ => false,
        })
    }

    fn check_misses(&self, options: &CheckOptions) -> Result<(), String> {
        for miss in &self.misses {
            let Some(earlier_hit) = self.hits.iter().find(|hit| options.precedes(hit, miss)) else {
                continue;
            };
            if self.removals.iter().all(|removal| options.precedes(miss, removal))
                && !self.may_have_expired(options.add_skew(miss.end_us))
            {
                return Err(format!(
                    "{miss}, but nothing had removed the name since {earlier_hit}"
                ));
            }
            if let Some(later_hit) = self.hits.iter().find(|hit| options.precedes(miss, hit)) {
                return Err(format!("{miss} between {earlier_hit} and {later_hit}"));
            }
        }
        Ok(())
    }

    fn check_tagged_version(&self) -> Result<(), String> {
        let get_version = |hit: &Operation| hit.reply().map(|reply| reply.version);
        let mut resolutions = self.hits.iter().filter(|hit| hit.call.selector().is_some());
        let Some(first) = resolutions.next() else { return Ok(()) };
        match resolutions.find(|hit| get_version(hit) != get_version(first)) {
            Some(hit) => Err(format!("{hit} disagrees with {first}")),
            None => Ok(()),
        }
    }
}
