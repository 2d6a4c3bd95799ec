use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite, Tls13CipherSuite};
use tokio::sync::mpsc;

use super::*;
use crate::CertificateAuthority;
use crate::credentials::NODE_SERVER_NAME;
use crate::frame::FrameHeader;
use crate::tls::{TlsAcceptor, TlsConnector};

/// Each direction of the stream holds at most `window_bytes`.
async fn connect_pair(use_tls: bool, window_bytes: usize) -> (Transport, Transport) {
    let authority = use_tls.then(|| CertificateAuthority::generate().unwrap());
    let certificate =
        authority.as_ref().map(|authority| authority.issue_node_certificate().unwrap());
    let acceptor = TlsAcceptor::new(certificate.as_ref()).unwrap();
    let connector = TlsConnector::new(authority.as_ref().map(|authority| &*authority.certificate));
    let (client_stream, server_stream) = tokio::io::duplex(window_bytes);
    let connect = async {
        let mut client = connector.unwrap().wrap_stream(Box::new(client_stream)).await.unwrap();
        client.send_handshake_frame(build_frame(1, 10)).await.unwrap();
        client
    };
    let accept = async {
        let mut server = acceptor.wrap_stream(Box::new(server_stream)).await.unwrap();
        assert_eq!(server.receive_handshake_frame().await.unwrap().payload, build_payload(10));
        server
    };
    tokio::join!(connect, accept)
}

/// Returns a client and a server that update their keys after `record_count` records.
fn create_ciphers(record_count: u64) -> (Cipher, Cipher) {
    let suite = ring::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: record_count, ..suite.common };
    let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
    let cipher_suites = vec![SupportedCipherSuite::Tls13(suite)];
    #[expect(deprecated, reason = "the provider lacks only post-quantum key exchange")]
    let provider = Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() });
    let authority = CertificateAuthority::generate().unwrap();
    let node = authority.issue_node_certificate().unwrap();
    let parse_certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(node.private_key.as_str().as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(parse_certificate(&authority.certificate)).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![parse_certificate(&node.certificate)], key)
        .unwrap();
    server.send_tls13_tickets = 0;
    let name = NODE_SERVER_NAME.try_into().unwrap();
    let client = UnbufferedClientConnection::new(client.into(), name).unwrap();
    let server = UnbufferedServerConnection::new(server.into()).unwrap();
    (Cipher::Client(client.into()), Cipher::Server(server.into()))
}

fn build_payload(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn build_frame(call_id: u64, payload_bytes: usize) -> OutboundFrame {
    let header = FrameHeader { call_id, ..FrameHeader::default() };
    OutboundFrame::encode(header, &(), build_payload(payload_bytes).into()).unwrap()
}

#[tokio::test]
async fn frames_arrive_whole_however_the_stream_splits_them() {
    let lengths = [0, 1, 16_353, 16_384, 16_385, 0, 0, 40_000, 300_000, 5];
    for (use_tls, window_bytes) in
        [(true, 7), (true, 5000), (true, 1 << 20), (false, 7), (false, 1 << 20)]
    {
        let (mut client, mut server) = connect_pair(use_tls, window_bytes).await;
        let [requests, responses] = [(); 2].map(|()| SendQueue::default());
        lengths.iter().for_each(|&length| requests.push_frame(build_frame(0, length)));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let echo_frame = |frame: InboundFrame| {
            let frame = OutboundFrame::encode(frame.header, &(), frame.payload.into());
            responses.push_frame(frame.unwrap());
        };
        let check_payloads = async {
            for length in lengths {
                assert!(receiver.recv().await == Some(build_payload(length)), "{length} bytes");
            }
        };
        let take_payload = |frame: InboundFrame| sender.send(frame.payload).unwrap();
        tokio::select! {
            error = client.transfer_frames(&requests, usize::MAX, take_payload) => panic!("{error}"),
            error = server.transfer_frames(&responses, 0, echo_frame) => panic!("{error}"),
            () = check_payloads => {}
        }
    }
}

/// A connection updates its keys after 2^24 records, which a busy one sends within hours.
#[tokio::test]
async fn frames_arrive_across_key_updates() {
    for (window_bytes, is_echoed) in [(777, true), (1 << 20, true), (777, false), (1 << 20, false)]
    {
        let (client_stream, server_stream) = tokio::io::duplex(window_bytes);
        let [mut client, mut server] =
            [client_stream, server_stream].map(|stream| Transport::new(Box::new(stream)));
        let (client_cipher, server_cipher) = create_ciphers(50);
        let connect = async {
            client.start_tls(client_cipher).await?;
            client.send_handshake_frame(OutboundFrame::encode_keepalive()).await
        };
        let accept = async {
            server.start_tls(server_cipher).await?;
            server.receive_handshake_frame().await
        };
        tokio::try_join!(connect, accept).unwrap();
        let [requests, responses] = [(); 2].map(|()| SendQueue::default());
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let take_payload = |frame: InboundFrame| sender.send(frame.payload).unwrap();
        let handle_request = |frame: InboundFrame| match is_echoed {
            true => responses.push_frame(build_frame(0, frame.payload.len())),
            false => take_payload(frame),
        };
        let check_payloads = async {
            let lengths = [10, 300_000, 20_000, 0];
            for round in 0..100 {
                let lengths = &lengths[..=round % lengths.len()];
                lengths.iter().for_each(|&length| requests.push_frame(build_frame(0, length)));
                for &length in lengths {
                    assert!(receiver.recv().await == Some(build_payload(length)), "round {round}");
                }
            }
        };
        tokio::select! {
            error = client.transfer_frames(&requests, usize::MAX, take_payload) => panic!("{error}"),
            error = server.transfer_frames(&responses, usize::MAX, handle_request) => panic!("{error}"),
            () = check_payloads => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_is_handled_while_the_peer_leaves_the_responses_unread() {
    let (mut client, mut server) = connect_pair(true, 64 << 10).await;
    for call_id in 1..=100 {
        client.send_handshake_frame(build_frame(call_id, 0)).await.unwrap();
    }
    let (responses, mut request_count) = (SendQueue::default(), 0);
    let transfer = server.transfer_frames(&responses, 2 << 20, |frame| {
        request_count += 1;
        responses.push_frame(build_frame(frame.header.call_id, 1 << 20));
    });
    assert!(tokio::time::timeout(Duration::from_secs(1), transfer).await.is_err());
    assert_eq!(request_count, 3, "one response has left the queue, and two fill it");
}

#[tokio::test]
async fn a_frame_from_the_same_thread_passes_bulk_frames_on_a_socket_that_never_blocks() {
    let (mut client, mut server) = connect_pair(false, 8 << 20).await;
    let queues = [(); 2].map(|()| SendQueue::default());
    (1..=3).for_each(|call_id| queues[0].push_frame(build_frame(call_id, 1 << 20)));
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let check_order = async {
        queues[0].push_frame(build_frame(4, 100));
        for expected in [1, 4, 2, 3] {
            assert_eq!(receiver.recv().await, Some(expected));
        }
    };
    let take_call_id = |frame: InboundFrame| sender.send(frame.header.call_id).unwrap();
    tokio::select! {
        biased;
        error = client.transfer_frames(&queues[0], usize::MAX, drop) => panic!("{error}"),
        error = server.transfer_frames(&queues[1], usize::MAX, take_call_id) => panic!("{error}"),
        () = check_order => {}
    }
}
