//! The requests of `forklog link`, which are binary messages in a Kafka frame.

use bytes::{BufMut, Bytes};
use forklog_access::MapDependence;
use forklog_api::AdminError;
use forklog_cluster::RequestError;
use forklog_core::{decode, encode};
use forklog_kafka::wire::OutputBuffer;
use forklog_operations::execute_link_request;

use crate::client::Client;

pub(crate) async fn handle_link_request(
    client: &Client,
    correlation_id: i32,
    body: Bytes,
    output: &mut OutputBuffer,
) {
    let result = async {
        // Decoding has no memory limit, so no other principal's request is decoded.
        let (principal, confirmer) = (&client.principal, &client.access.confirmer);
        let check_role = || async { principal.require_admin() };
        confirmer.run_on_confirmed_map(principal, MapDependence::Refusal, check_role).await?;
        let request = decode(&{ body }).map_err(|error| {
            RequestError::invalid_request(format!("malformed request: {error}"))
        })?;
        execute_link_request(&client.broker.operations, principal, request).await
    };
    let response = encode(&result.await.map_err(AdminError::from));
    output.put_u32(response.len() as u32 + 4);
    output.put_i32(correlation_id);
    output.push_bytes(response);
}
