//! Any validator gets a caller a quorum's confirmation over its links, for as long as there is one.

use tidewater_types::api::{Canvass, Code};
use tidewater_types::{Digest, ValidatorId, Wire};

use super::network::{Network, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_canvasses_beside_one_that_is_down_and_refuses_beside_two() {
    let mut network = Network::start().await;
    network.until_healthy(0).await;
    let (remote, challenge) = (network.client().await.validator(ValidatorId(0)), Digest([7; 32]));
    let path = format!("/v1/epochs/canvass?challenge={challenge}&patient=true");

    network.stop(3);
    let mut answer = None;
    eventually(async || {
        answer = remote.unverified(&path, None).await.ok();
        answer.is_some()
    })
    .await;
    let canvass = Canvass::decode(&answer.unwrap()).unwrap();
    assert!(canvass.confirms(&network.chain.latest(), challenge));
    assert!(!canvass.confirms(&network.chain.latest(), Digest([8; 32])));

    network.stop(2);
    eventually(async || {
        remote.unverified(&path, None).await.unwrap_err().code() == Some(Code::NotReady)
    })
    .await;
}
