//! The blocking form of a stream.

use futures::TryStreamExt;
use futures::stream::BoxStream;
use sync_wrapper::SyncWrapper;

use super::Client;
use super::process_local::ProcessLocal;
use crate::{Bytes, ReachedVersion, Result};

/// See [`crate::Scan`].
pub type Scan = StreamIterator<Bytes>;
/// See [`crate::Watch`].
pub type Watch = StreamIterator<ReachedVersion>;

pub struct StreamIterator<T> {
    stream: ProcessLocal<SyncWrapper<BoxStream<'static, Result<T>>>>,
    client: Client,
}

impl<T> StreamIterator<T> {
    pub(super) fn new(client: Client, stream: BoxStream<'static, Result<T>>) -> Self {
        Self { stream: ProcessLocal::new(SyncWrapper::new(stream)), client }
    }
}

impl<T> Iterator for StreamIterator<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        let stream = self.stream.get_mut();
        stream
            .and_then(|stream| self.client.get_executor()?.run_step(stream.get_mut().try_next()))
            .transpose()
    }
}
