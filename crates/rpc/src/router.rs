//! Dispatches each request to its handler, after checking the sender's role and access rule.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use piecelog_proto::access::{AccessRule, find_access_rule, has_access_rule};
use piecelog_proto::{Error, NodeId, Request, Role, RpcError, format_error};
use piecelog_runtime::Environment;
use rustc_hash::FxHashMap;

use crate::frame::InboundFrame;
use crate::relay::Relay;
use crate::relay::identity::{IDENTITY_FLAG, adopt_identity};
use crate::responder::ResponseChannel;
use crate::{LoadTable, RequestStatistics, Responder};

struct Route {
    name: &'static str,
    role: Role,
    handler: Box<dyn Fn(InboundFrame, ResponseChannel) + Send + Sync>,
}

impl Route {
    fn new<R: Request>(
        handler: impl Fn(R, InboundFrame, ResponseChannel) + Send + Sync + 'static,
    ) -> Self {
        let handler = Box::new(move |frame: InboundFrame, channel: ResponseChannel| {
            match R::decode_body(&frame.body) {
                Ok(request) => match check_arguments(&channel, &request) {
                    Ok(()) => {
                        channel.peer.load.iter().for_each(|load| load.count_request(&request));
                        handler(request, frame, channel)
                    }
                    Err(error) => channel.reject_request(error),
                },
                Err(error) => channel.reject_request(format_error!(
                    InvalidArgument,
                    "malformed {} request: {error}",
                    R::NAME
                )),
            }
        });
        Self { name: R::NAME, role: R::ROLE, handler }
    }

    fn handle_request(&self, frame: InboundFrame, channel: ResponseChannel) {
        match self.check_method(&channel, frame.header.method) {
            Ok(()) => (self.handler)(frame, channel),
            Err(error) => channel.reject_request(error),
        }
    }

    fn check_method(&self, channel: &ResponseChannel, method: u16) -> Result<(), Error> {
        require_role(channel, self.name, self.role)?;
        if channel.peer.get_scope().is_some() && !has_access_rule(method) {
            return Err(describe_missing_rule(self.name));
        }
        Ok(())
    }
}

fn check_arguments<R: Request>(channel: &ResponseChannel, request: &R) -> Result<(), Error> {
    require_role(channel, R::NAME, request.get_required_role())?;
    let Some(client) = channel.peer.get_restricted_client() else { return Ok(()) };
    match find_access_rule(request).ok_or_else(|| describe_missing_rule(R::NAME))? {
        AccessRule::Fetch(request) => client.capability_key.verify_fetch(request),
        AccessRule::Upload(request) => client.capability_key.verify_upload(request),
        AccessRule::Permitted | AccessRule::Namespace | AccessRule::File(..) => Ok(()),
    }
}

fn describe_missing_rule(name: &str) -> Error {
    format_error!(PermissionDenied, "{name} requires a token without paths and without a UID")
}

fn require_role(channel: &ResponseChannel, name: &str, required_role: Role) -> Result<(), Error> {
    match channel.peer.grant.get_role() {
        Some(role) if role >= required_role => Ok(()),
        Some(role) => Err(format_error!(
            PermissionDenied,
            "{name} requires the role {required_role}, but the token has the role {role}"
        )),
        None => Err(format_error!(PermissionDenied, "the token has expired or was revoked")),
    }
}

pub struct Router {
    environment: Environment,
    routes: FxHashMap<u16, Route>,
    relay_routes: FxHashMap<u16, Route>,
    relay: Arc<OnceLock<Relay>>,
    statistics: Arc<RequestStatistics>,
    load_table: Arc<LoadTable>,
}

impl Router {
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            routes: FxHashMap::default(),
            relay_routes: FxHashMap::default(),
            relay: Arc::default(),
            statistics: Arc::default(),
            load_table: Arc::default(),
        }
    }

    pub fn statistics(&self) -> &Arc<RequestStatistics> {
        &self.statistics
    }

    pub fn load_table(&self) -> &Arc<LoadTable> {
        &self.load_table
    }

    /// Registers `handler(service, request, payload, responder)`. It runs on the task of the
    /// connection, in the order of arrival, so it must return quickly.
    pub fn add_handler<R: Request, S: Send + Sync + 'static>(
        &mut self,
        service: &Arc<S>,
        handler: impl Fn(&Arc<S>, R, Bytes, Responder<R>) + Send + Sync + 'static,
    ) {
        let service = service.clone();
        let counters = self.statistics.add_method::<R>();
        let route = Route::new(move |request, frame, channel| {
            let timer = counters.count_request(frame.payload.len());
            handler(&service, request, frame.payload, Responder::new(channel, timer));
        });
        let previous = self.routes.insert(R::METHOD, route);
        assert!(previous.is_none(), "method {} ({}) is registered twice", R::METHOD, R::NAME);
        if R::ROLE < Role::Node {
            self.add_relay_route::<R>();
        }
    }

    /// Registers `handler(service, request)`, whose future runs on a task of its own.
    pub fn add_async_handler<R: Request, S: Send + Sync + 'static, F>(
        &mut self,
        service: &Arc<S>,
        handler: impl Fn(Arc<S>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        let environment = self.environment.clone();
        self.add_handler(service, move |service, request: R, _, responder| {
            let response = handler(service.clone(), request);
            environment.spawn(async move { responder.respond(response.await) }).detach();
        });
    }

    pub(crate) fn environment(&self) -> &Environment {
        &self.environment
    }

    pub(crate) fn dispatch_request(&self, mut frame: InboundFrame, mut channel: ResponseChannel) {
        if frame.header.method & IDENTITY_FLAG != 0
            && let Err(error) = adopt_identity(&mut frame, &mut channel.peer)
        {
            return channel.reject_request(error);
        }
        let method = frame.header.method;
        match self.routes.get(&method) {
            Some(route) => route.handle_request(frame, channel),
            None => channel.reject_request(RpcError::Refused(format!(
                "the node does not serve method {method}"
            ))),
        }
    }

    pub(crate) fn set_relay(&mut self, relay: Relay) {
        assert!(self.relay.set(relay).is_ok(), "the relay is registered twice");
    }

    /// Lets the relay, if there is one, forward requests of type `R` to other nodes.
    pub(crate) fn add_relay_route<R: Request>(&mut self) {
        if !self.relay_routes.contains_key(&R::METHOD) {
            self.set_relay_route::<R>(Relay::forward_request);
        }
    }

    pub(crate) fn set_relay_route<R: Request>(
        &mut self,
        forward: fn(&Relay, NodeId, R, Responder<R>),
    ) {
        let relay = self.relay.clone();
        let route = Route::new(move |request: R, frame, channel| {
            let recipient = frame.header.recipient.expect("a relayed frame names its recipient");
            let relay = relay.get().expect("only a router with a relay accepts relayed frames");
            forward(relay, recipient, request, Responder::new(channel, None));
        });
        self.relay_routes.insert(R::METHOD, route);
    }

    /// Payloads are not relayed, because they would fill the relay's memory.
    pub(crate) fn is_relayed(&self, frame: &InboundFrame) -> bool {
        self.relay.get().is_some()
            && frame.payload.is_empty()
            && self.relay_routes.contains_key(&frame.header.method)
    }

    pub(crate) fn relay_request(&self, frame: InboundFrame, channel: ResponseChannel) {
        self.relay_routes[&frame.header.method].handle_request(frame, channel);
    }
}
