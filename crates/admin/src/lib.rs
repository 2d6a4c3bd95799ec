//! Status reports and operator requests, which the CLI and the gateway share.
//!
//! The serialized form of each report is the JSON that both of them return.

mod audit;
mod cluster_status;
mod data_usage;
mod failure_risks;
mod fsck;
mod load;
mod node_status;
mod operations;
mod path_status;
mod pins;
mod problems;
mod raft_files;
mod recovery;
mod site_status;
mod versions;

pub use audit::{AuditReport, collect_audit_records};
pub use cluster_status::{
    ClusterStatus, Health, RaftGroupStatus, SpaceStatus, StorageGroupStatus, collect_cluster_status,
};
pub use data_usage::{
    DataUsage, FilePath, FileUsage, VersionHolders, collect_data_usage, find_paths,
};
pub use fsck::{FileDamage, FsckReport, verify_path};
pub use load::{ClusterLoad, LoadRow, collect_load};
pub use node_status::NodeStatus;
pub use operations::{
    change_node, create_restricted_token, create_token, declare_disks_lost, fetch_settings,
    find_node, find_node_with_name, list_tokens, revoke_token, update_settings,
};
pub use path_status::{
    FileSummary, PathKind, PathStatus, describe_path, describe_tagged_entry, get_path_status,
    list_directory, summarize_version,
};
pub use pins::{PinStatus, list_pins, release_holds, release_pins};
pub use raft_files::{RaftFileReport, verify_raft_files};
pub use recovery::{Recovery, rebuild_groups, recover_groups};
pub use site_status::{SiteState, SiteStatus};
pub use versions::{TagSummary, VersionEvent, list_directory_tag_summaries, list_tag_summaries};
