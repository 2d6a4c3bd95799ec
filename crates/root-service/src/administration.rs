//! Serves the requests with which nodes and operators change the membership and the tokens.

use std::sync::Arc;
use std::time::Duration;

use piecelog_controller::membership::MembershipCommand;
use piecelog_controller::validation::validate_spelling;
use piecelog_proto::cluster::NodeInfo;
use piecelog_proto::cluster::{Endpoint, NodeState};
use piecelog_proto::control::{
    AnnounceMember, FinishVoterChange, GetGroupAssignment, GroupAssignment, Heartbeat, ReportUsage,
};
use piecelog_proto::file_listing::ListFiles;
use piecelog_proto::membership::{
    AdminChange, AdminRevision, ApplyAdminChange, ChangeNode, CreateToken, ListTokens, NodeChange,
    RevokeToken, SetClusterSettings, TokenInfo,
};
use piecelog_proto::{NodeId, Request, RpcError, format_error};
use piecelog_rpc::{Peer, Router};

use super::RootService;
use super::audit::describe_new_token;
use super::machine::{RootCommand, RootMachine, RootOutput};
use crate::token::{compute_key_digest, sign_token};

impl RootService {
    pub(super) fn register_administration(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, Self::receive_heartbeat);
        router.add_handler(self, |service, ReportUsage { node, usage }, _, responder| {
            let record_usage = |_| drop(service.usage.lock().insert(node, usage));
            responder.respond(service.get_leading_replica().map(record_usage));
        });
        router.add_async_handler(self, |service, request: ListFiles| async move {
            let tree = service.query_latest(|state| state.namespace.tree.clone()).await?;
            Ok(service.context.environment.run_blocking(move || tree.list_files(&request)).await?)
        });
        router.add_async_handler(self, Self::receive_log_load);
        router.add_async_handler(self, Self::get_group_assignment);
        router.add_async_handler(self, super::storage_batches::change_storage_groups);
        self.add_peer_handler(
            router,
            |service, ApplyAdminChange { revision, change }, peer| async move {
                service.apply_admin_change(Some(revision), change, &peer).await
            },
        );
        self.register_admin_change(router, AdminChange::Node);
        self.register_admin_change(router, AdminChange::Settings);
        self.register_admin_change(router, AdminChange::Revocation);
        self.add_peer_handler(router, Self::create_token);
        router.add_async_handler(self, Self::list_tokens);
        router.add_async_handler(self, |service, request: FinishVoterChange| async move {
            let command = MembershipCommand::FinishVoterChange(request);
            service.execute_command(RootCommand::Membership(command)).await.map(drop)
        });
    }

    /// Serves a request by applying its change at any revision.
    fn register_admin_change<R: Request<Response = ()>>(
        self: &Arc<Self>,
        router: &mut Router,
        create_change: fn(R) -> AdminChange,
    ) {
        self.add_peer_handler(router, move |service, request: R, peer| async move {
            service.apply_admin_change(None, create_change(request), &peer).await.map(drop)
        });
    }

    async fn receive_heartbeat(
        self: Arc<Self>,
        heartbeat: Heartbeat,
    ) -> Result<NodeState, RpcError> {
        let Heartbeat { node, format_version, info: NodeInfo { health, .. } } = heartbeat;
        let idle_time =
            if heartbeat.info.is_up { Duration::ZERO } else { self.options.down_timeout };
        let replica = self.get_leading_replica()?;
        let map = replica.read_state().membership.map.clone();
        // The handshake has checked this too, but perhaps before the version was enabled.
        if format_version < map.format_version && !map.nodes.contains_key(&node) {
            return Err(format_error!(
                InvalidArgument,
                "the cluster has format version {}, but the node supports only {format_version}",
                map.format_version
            )
            .into());
        }
        if replica.read_state().membership.needs_registration(node, &heartbeat.info) {
            self.register_node(heartbeat).await?;
        }
        self.reported_health.lock().insert(node, health);
        self.node_timers.set_idle_time(node, idle_time);
        self.record_format_version(node, format_version).await?;
        replica.read_state().membership.get_node_state(node).ok_or(RpcError::StaleMap)
    }

    /// Checks that the node answers at its address after reading the owner of its name. A delayed
    /// heartbeat from a wiped identity can therefore not displace that identity's successor.
    async fn register_node(&self, Heartbeat { node, info, .. }: Heartbeat) -> Result<(), RpcError> {
        validate_spelling(&self.get_replica()?.read_state().membership.map, node, &info)?;
        let name_owner = self.get_replica()?.read_state().membership.find_name_owner(&info.name);
        let endpoint = Endpoint { node: Some(node), address: info.address.clone() };
        let member = self.context.cluster_router.get_endpoint(self.context.node_id);
        let announcement = AnnounceMember { member: member.ok_or(RpcError::StaleMap)? };
        self.context.call_node(&endpoint, &announcement).await.map_err(|error| {
            RpcError::Refused(format!("the root group cannot reach the node's address: {error}"))
        })?;
        let (name, command) =
            (info.name.clone(), MembershipCommand::RegisterNode { node, info, name_owner });
        self.execute_command(RootCommand::Membership(command)).await?;
        tracing::info!(%node, name, %endpoint, "registered a node");
        Ok(())
    }

    async fn apply_admin_change(
        &self,
        expected: Option<AdminRevision>,
        change: AdminChange,
        peer: &Peer,
    ) -> Result<Result<(), AdminRevision>, RpcError> {
        if let AdminChange::Node(ChangeNode { node, change: NodeChange::DeclareLost }) = change {
            self.check_declaration_of_loss(node).await?;
        }
        let mut change_count = self.admin_change_count.lock().await;
        let replica = self.get_leading_replica()?;
        let term = replica.get_leadership().term;
        self.query_latest(|_| ()).await?;
        let revision = AdminRevision { term, change_count: *change_count };
        if expected.is_some_and(|expected| expected != revision) {
            return Ok(Err(revision));
        }
        *change_count += 1;
        let description = self.describe_admin_change(&change);
        let command = match change {
            AdminChange::Node(request) => {
                RootCommand::Membership(MembershipCommand::ChangeNode(request))
            }
            AdminChange::Settings(SetClusterSettings { settings }) => {
                RootCommand::Membership(MembershipCommand::SetSettings(settings))
            }
            AdminChange::Revocation(RevokeToken { name }) => RootCommand::RevokeTokens { name },
        };
        let command = self.audit_command(peer, description, command);
        let output = replica.execute_in_term(term, command).await?;
        self.publish_map(&replica);
        output.map(|_| Ok(()))
    }

    /// Succeeds only on the leader. A follower must not refuse what the leader may be applying.
    async fn check_declaration_of_loss(&self, node: NodeId) -> Result<(), RpcError> {
        let has_leader =
            || Ok::<_, RpcError>(self.get_replica()?.get_leadership().leader.is_some());
        if has_leader()? {
            self.get_leading_replica()?;
        }
        self.context.require_unreachable(node).await?;
        if has_leader()? {
            return self.get_leading_replica().map(drop);
        }
        // If the root group is waiting for the node, it cannot commit the declaration first. After this
        // error, the client takes no refusal of another replica for proof that nothing has changed.
        self.host.declare_lost(node);
        Err(RpcError::Interrupted("the root group has no leader that records the loss".into()))
    }

    async fn get_group_assignment(
        self: Arc<Self>,
        GetGroupAssignment { group }: GetGroupAssignment,
    ) -> Result<GroupAssignment, RpcError> {
        let assignment = self.query_latest(|state| state.membership.get_assignment(group)).await?;
        if assignment.is_abandoned {
            // The caller deletes its pieces or its replica of `group`. The error is final, because
            // retries would delay the caller's opening of the replica that confirms the state.
            let confirmation = self.get_replica()?.require_confirmed_state();
            confirmation.map_err(|error| format_error!(Unavailable, "{error}"))?;
        }
        Ok(assignment)
    }

    /// Ends the tokens that an earlier `cluster.token` has signed.
    pub(super) async fn record_token_key(&self) -> Result<(), RpcError> {
        let digest = compute_key_digest(&self.node_token);
        let has_changed = |state: &RootMachine| state.token_key_digest != Some(digest);
        if self.query_latest(has_changed).await? {
            let unix_ms = self.context.environment.get_unix_ms();
            self.execute_command(RootCommand::SetTokenKey { digest, unix_ms }).await?;
        }
        Ok(())
    }

    async fn create_token(
        self: Arc<Self>,
        request: CreateToken,
        peer: Arc<Peer>,
    ) -> Result<String, RpcError> {
        self.record_token_key().await?;
        let CreateToken { id, name, role, lifetime, scope } = request;
        let created_unix_ms = self.context.environment.get_unix_ms();
        let expires_unix_ms = lifetime.map(|lifetime| {
            created_unix_ms.saturating_add(lifetime.as_millis().try_into().unwrap_or(u64::MAX))
        });
        let token = TokenInfo {
            id,
            name,
            role,
            created_unix_ms,
            expires_unix_ms,
            is_revoked: false,
            scope,
        };
        let command =
            self.audit_command(&peer, describe_new_token(&token), RootCommand::AddToken(token));
        match self.execute_command(command).await? {
            RootOutput::Claims(claims) => Ok(sign_token(&claims, &self.node_token).as_str().into()),
            output => unreachable!("adding a token has the output {output:?}"),
        }
    }

    async fn list_tokens(self: Arc<Self>, _: ListTokens) -> Result<Vec<TokenInfo>, RpcError> {
        self.record_token_key().await?;
        let now_unix_ms = self.context.environment.get_unix_ms();
        self.query_latest(|state| state.tokens.list_tokens(now_unix_ms)).await
    }
}
