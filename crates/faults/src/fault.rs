//! The faults. Each one is injected, held for a while, and undone.

mod sites;
mod voters;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use piecelog_proto::cluster::NodeRoles;
use rand::prelude::*;
use rustix::process::Signal;

use crate::child_process::{ChildProcess, run_command};
use crate::clock::get_unix_us;
use crate::cluster::Cluster;
use crate::disk::{SmallDisk, copy_directory, flip_bits};
use crate::proxy::{LinkFaults, Peer};

const SLOW_LINK_DELAY: Duration = Duration::from_millis(200);
const RESET_INTERVAL: Duration = Duration::from_millis(200);
/// Members copy the pieces that they have missed well within this time.
const CATCH_UP_DURATION: Duration = Duration::from_secs(8);
const FLIPPED_BIT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGKILL, and a restart
    Kill,
    /// SIGTERM, and a restart
    Stop,
    /// SIGSTOP
    Pause,
    /// Delay the traffic to and from a node by 200 ms each way
    Slow,
    /// Separate a node and some of the clients from all others
    CutOff,
    /// Block what a node receives
    BlockInbound,
    /// Block what a node sends
    BlockOutbound,
    /// Separate two nodes from each other only
    CutLink,
    /// Close all connections, repeatedly
    ResetConnections,
    /// SIGSTOP a client process, possibly for longer than its leases
    PauseClient,
    /// SIGKILL all nodes at once; one of them returns later than the others
    KillAll,
    /// Restart a node with an empty disk
    Wipe,
    /// Kill two storage nodes at once, and restart them with empty disks. It needs --log-nodes
    WipeTwo,
    /// Restart a node from an earlier file-level copy of its disk
    RollBack,
    /// Commit on nodes A and B only, then wipe B and stop A
    WipeWithoutPeer,
    /// Commit on nodes A and B only, then roll B back and stop A
    RollBackWithoutPeer,
    /// Flip bits in the files of a node, first while it runs and then across a restart
    FlipBits,
    /// Drain a node while another is killed, and activate it again. It needs four nodes
    Drain,
    /// Fill the disk of one node
    FillDisk,
    /// Fill the disks of all nodes
    FillAllDisks,
    /// Kill, pause, wipe or roll back each of two log nodes. It needs --log-replicas 5 and --log-nodes
    FailTwoVoters,
    /// Change to three voters and back, each time while a node is killed. It needs --log-replicas 5
    ChangeVoterCount,
    /// SIGKILL all nodes of a site. Like the following faults, it needs --sites
    KillSite,
    /// Separate a site and some of the clients from all others
    CutOffSite,
    /// Block what one site sends to another, while the third reaches both
    BlockSiteLink,
    /// Block what a site receives for 300 ms, and then kill another
    KillSiteAfterLag,
    /// Kill a site, restart it, and kill another before the first has caught up
    AlternateSites,
    /// SIGKILL all nodes at once; one site returns later than the others
    KillAllSites,
    /// Kill all nodes of a site, and restart them with empty disks
    WipeSite,
}

impl Fault {
    pub fn needs_five_voters(self) -> bool {
        matches!(self, Self::FailTwoVoters | Self::ChangeVoterCount)
    }

    pub fn needs_sites(self) -> bool {
        use Fault::*;
        matches!(
            self,
            KillSite
                | CutOffSite
                | BlockSiteLink
                | KillSiteAfterLag
                | AlternateSites
                | KillAllSites
                | WipeSite
        )
    }

    pub fn needs_small_disks(self) -> bool {
        matches!(self, Self::FillDisk | Self::FillAllDisks)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no fault is hidden").get_name())
    }
}

fn is_among(peer: Peer, indexes: &[usize]) -> bool {
    matches!(peer, Peer::Node(index) if indexes.contains(&index))
}

/// One occurrence of a fault.
pub struct Injection<'a> {
    pub cluster: &'a mut Cluster,
    /// All node indexes. The fault affects the first, or the first few.
    pub targets: Vec<usize>,
    /// The recording process that the fault affects, with its index.
    pub recorder: Option<(usize, &'a ChildProcess)>,
    pub duration: Duration,
    pub rng: SmallRng,
}

impl Injection<'_> {
    /// Returns the Unix times in microseconds between which `recorder` had no majority, if any.
    pub fn run(mut self, fault: Fault) -> anyhow::Result<Option<Range<u64>>> {
        let index = self.targets[0];
        let node = Peer::Node(index);
        match fault {
            Fault::Kill => self.kill_node(index),
            Fault::Stop => self.stop_node(index),
            Fault::Pause => self.pause_node(index),
            Fault::Slow => self.slow_node(node),
            Fault::CutOff => return self.cut_off_nodes(&[index]).map(Some),
            Fault::BlockInbound => self.block_links(|_, recipient| recipient == node),
            Fault::BlockOutbound => self.block_links(|sender, _| sender == node),
            Fault::CutLink => {
                let pair = [node, Peer::Node(self.targets[1])];
                self.block_links(|sender, recipient| {
                    pair.contains(&sender) && pair.contains(&recipient)
                })
            }
            Fault::ResetConnections => self.reset_connections(),
            Fault::PauseClient => self.pause_recorder(),
            Fault::KillAll => self.kill_all_nodes(&[index]),
            Fault::Wipe => self.replace_disk(false, false),
            Fault::WipeTwo => self.wipe_two_nodes(),
            Fault::RollBack => self.replace_disk(true, false),
            Fault::WipeWithoutPeer => self.replace_disk(false, true),
            Fault::RollBackWithoutPeer => self.replace_disk(true, true),
            Fault::FlipBits => self.damage_disk(index),
            Fault::Drain => self.drain_node(),
            Fault::FillDisk => self.fill_disks(index..index + 1),
            Fault::FillAllDisks => self.fill_disks(0..self.targets.len()),
            Fault::FailTwoVoters => self.fail_two_voters(),
            Fault::ChangeVoterCount => self.change_voter_count(),
            Fault::KillSite => self.kill_site(false),
            Fault::CutOffSite => return self.cut_off_nodes(&self.list_sites()?[0]).map(Some),
            Fault::BlockSiteLink => self.block_site_link(),
            Fault::KillSiteAfterLag => self.kill_site_after_lag(),
            Fault::AlternateSites => self.alternate_sites(),
            Fault::KillAllSites => self.kill_all_nodes(&self.list_sites()?[0]),
            Fault::WipeSite => self.kill_site(true),
        }?;
        Ok(None)
    }

    /// Waits for the duration of the fault, and then requires the cluster to accept writes.
    fn hold_fault(&self) -> anyhow::Result<()> {
        sleep(self.duration);
        self.cluster.probe_writes()
    }

    fn list_targets(&self, has_roles: impl Fn(NodeRoles) -> bool) -> Vec<usize> {
        let (status, nodes) = (self.cluster.get_status(), self.cluster.nodes.nodes());
        let is_selected = |&index: &usize| {
            status.nodes.iter().any(|node| node.name == nodes[index].name && has_roles(node.roles))
        };
        self.targets.iter().copied().filter(is_selected).collect()
    }

    fn kill_node(&mut self, index: usize) -> anyhow::Result<()> {
        self.cluster.nodes.kill_node(index)?;
        self.hold_fault()?;
        self.cluster.start_node(index)
    }

    fn stop_node(&mut self, index: usize) -> anyhow::Result<()> {
        self.cluster.nodes.stop_node(index)?;
        self.hold_fault()?;
        self.cluster.start_node(index)
    }

    fn drain_node(&mut self) -> anyhow::Result<()> {
        let targets = self.list_targets(|roles| roles.storage);
        let (cli, name) =
            (self.cluster.cli.clone(), self.cluster.nodes.nodes()[targets[0]].name.clone());
        let change_node =
            |action| run_command(&mut cli.create_command(&format!("node {action} {name}")));
        change_node("drain --no-wait")?;
        self.kill_node(targets[1])?;
        change_node("drain")?;
        change_node("activate")
    }

    fn kill_all_nodes(&mut self, late_indexes: &[usize]) -> anyhow::Result<()> {
        self.cluster.nodes.kill()?;
        let mut indexes = self.targets.clone();
        indexes.retain(|index| !late_indexes.contains(index));
        self.start_nodes(&indexes)?;
        self.hold_fault()?;
        self.start_nodes(late_indexes)
    }

    fn kill_nodes(&mut self, indexes: &[usize]) -> anyhow::Result<()> {
        indexes.iter().try_for_each(|&index| self.cluster.nodes.kill_node(index))
    }

    fn start_nodes(&mut self, indexes: &[usize]) -> anyhow::Result<()> {
        indexes.iter().try_for_each(|&index| self.cluster.start_node(index))
    }

    fn wipe_disks(&self, indexes: &[usize]) -> anyhow::Result<()> {
        indexes.iter().try_for_each(|&index| {
            let directory = self.cluster.get_data_directory(index)?;
            std::fs::remove_dir_all(&directory)?;
            Ok(std::fs::create_dir(&directory)?)
        })
    }

    fn pause_node(&self, index: usize) -> anyhow::Result<()> {
        self.cluster.nodes.pause_node(index)?;
        self.hold_fault()?;
        self.cluster.nodes.resume_node(index)
    }

    /// Pauses a node, and lets its running system calls return.
    fn freeze_files(&self, index: usize) -> anyhow::Result<()> {
        self.cluster.nodes.pause_node(index)?;
        let process = procfs::process::Process::new(self.cluster.nodes.nodes()[index].pid)?;
        let is_running =
            |task: procfs::process::Task| task.stat().is_ok_and(|stat| !"TZ".contains(stat.state));
        while process.tasks()?.flatten().any(is_running) {
            sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn pause_recorder(&self) -> anyhow::Result<()> {
        let Some((_, process)) = self.recorder else { return Ok(()) };
        process.send_signal(Signal::STOP)?;
        self.hold_fault()?;
        process.send_signal(Signal::CONT)
    }

    fn select_links(&self, is_selected: impl Fn(Peer, Peer) -> bool) -> BTreeSet<(Peer, Peer)> {
        let peers = self.cluster.proxy.list_peers();
        let links = peers
            .iter()
            .flat_map(|&sender| peers.iter().map(move |&recipient| (sender, recipient)));
        links
            .filter(|&(sender, recipient)| sender != recipient && is_selected(sender, recipient))
            .collect()
    }

    fn start_blocking(&self, is_blocked: impl Fn(Peer, Peer) -> bool) {
        self.cluster.proxy.set_faults(LinkFaults {
            blocked: self.select_links(is_blocked),
            ..Default::default()
        });
    }

    fn heal_links(&self) {
        self.cluster.proxy.set_faults(LinkFaults::default());
    }

    fn block_links(&self, is_blocked: impl Fn(Peer, Peer) -> bool) -> anyhow::Result<()> {
        self.start_blocking(is_blocked);
        self.hold_fault().map(|()| self.heal_links())
    }

    fn slow_node(&self, node: Peer) -> anyhow::Result<()> {
        let delayed = self.select_links(|sender, recipient| sender == node || recipient == node);
        self.cluster.proxy.set_faults(LinkFaults {
            delayed,
            delay: SLOW_LINK_DELAY,
            ..Default::default()
        });
        self.hold_fault().map(|()| self.heal_links())
    }

    fn cut_off_nodes(&self, indexes: &[usize]) -> anyhow::Result<Range<u64>> {
        let recorder = self.recorder.map(|(index, _)| Peer::Recorder(index));
        let is_minority = |peer| is_among(peer, indexes) || Some(peer) == recorder;
        self.start_blocking(|sender, recipient| is_minority(sender) != is_minority(recipient));
        let start_us = get_unix_us();
        self.hold_fault()?;
        let end_us = get_unix_us();
        self.heal_links();
        Ok(start_us..end_us)
    }

    fn reset_connections(&self) -> anyhow::Result<()> {
        for _ in 0..=self.duration.div_duration_f64(RESET_INTERVAL) as u32 {
            self.cluster.proxy.reset_connections();
            sleep(RESET_INTERVAL);
        }
        self.cluster.probe_writes()
    }

    /// With `stops_peer`, a third node misses the last commits, and the only other node that has
    /// them is down when the first one returns.
    fn replace_disk(&mut self, restores_copy: bool, stops_peer: bool) -> anyhow::Result<()> {
        let (index, peer_index, third_node) =
            (self.targets[0], self.targets[1], Peer::Node(self.targets[2]));
        let directory = self.cluster.get_data_directory(index)?;
        let copy = self.cluster.nodes.directory().join("copy");
        std::fs::create_dir(&copy)?;
        if restores_copy {
            self.freeze_files(index)?;
            copy_directory(&directory, &copy)?;
            self.cluster.nodes.resume_node(index)?;
        }
        if stops_peer {
            self.start_blocking(|sender, recipient| {
                sender == third_node || recipient == third_node
            });
        }
        self.hold_fault()?;

        self.cluster.nodes.kill_node(index)?;
        if stops_peer {
            self.cluster.nodes.kill_node(peer_index)?;
            self.cluster.proxy.reset_connections();
        }
        std::fs::remove_dir_all(&directory)?;
        copy_directory(&copy, &directory)?;
        std::fs::remove_dir_all(&copy)?;
        self.heal_links();
        self.cluster.start_node(index)?;
        if stops_peer {
            sleep(self.duration);
            self.cluster.start_node(peer_index)?;
        }
        Ok(())
    }

    /// A new piece survives only one loss, so the two nodes first acknowledge no client for a while.
    fn wipe_two_nodes(&mut self) -> anyhow::Result<()> {
        let indexes = self.list_targets(|roles| !roles.log);
        let indexes: [usize; 2] =
            *indexes.first_chunk().context("wipe-two needs two nodes without the log role")?;
        self.start_blocking(|sender, recipient| match (sender, recipient) {
            (Peer::Recorder(_) | Peer::Other, Peer::Node(index)) => indexes.contains(&index),
            _ => false,
        });
        sleep(CATCH_UP_DURATION);
        self.kill_nodes(&indexes)?;
        self.heal_links();
        self.hold_fault()?;
        self.wipe_disks(&indexes)?;
        self.start_nodes(&indexes)
    }

    fn damage_disk(&mut self, index: usize) -> anyhow::Result<()> {
        self.freeze_files(index)?;
        let flips =
            flip_bits(&self.cluster.get_data_directory(index)?, FLIPPED_BIT_COUNT, &mut self.rng)?;
        eprintln!("  flipped bits at {flips:?}");
        self.cluster.nodes.resume_node(index)?;
        self.hold_fault()?;
        self.cluster.nodes.kill_node(index)?;
        self.cluster.start_node(index)?;
        self.cluster.wait_until_redundant()?;
        self.cluster.wait_until_repaired()
    }

    fn fill_disks(&mut self, indexes: Range<usize>) -> anyhow::Result<()> {
        ensure!(!self.cluster.disks.is_empty(), "the full-disk faults need --disk-size");
        self.cluster.disks[indexes.clone()].iter().try_for_each(SmallDisk::fill)?;
        sleep(self.duration);
        let index = self.targets[0];
        ensure!(
            self.cluster.nodes.is_node_running(index)?,
            "node {index} has exited on a full disk"
        );
        self.cluster.nodes.kill_node(index)?;
        self.cluster.disks[index].fill()?;
        self.cluster.start_node(index)?;
        if indexes.len() == 1 {
            self.hold_fault()?;
        } else {
            sleep(self.duration);
        }
        Ok(self.cluster.disks[indexes].iter().try_for_each(SmallDisk::remove_filler)?)
    }
}
