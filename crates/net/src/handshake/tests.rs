use tokio::io::{DuplexStream, duplex};

use super::*;

const PEER: Purpose = Purpose::Peer(Lane::Log);
const OURS: Versions = Versions { levels: LevelOffer::OURS, of_workers: Levels::OF_WORKERS };
const GREETING_BYTES: usize = 54;

type Met = (Result<Pass, Error>, Result<(Purpose, Pass), Error>);

async fn call(
    stream: &mut DuplexStream,
    purpose: Purpose,
    secret: &Secret,
    ours: Versions,
    binding: &[u8],
) -> Result<Pass, Error> {
    Greetings::call(stream, purpose, secret, ours).await?.prove(stream, secret, binding).await
}

async fn answer(
    stream: &mut DuplexStream,
    secrets: &[Secret],
    ours: Versions,
    binding: &[u8],
) -> Result<(Purpose, Pass), Error> {
    Greetings::answer(stream, ours).await?.check(stream, secrets, binding).await
}

async fn shake(caller: &Secret, versions: [Versions; 2], bindings: [&[u8]; 2], node: &[Secret]) -> Met {
    let (mut a, mut b) = duplex(1024);
    let purpose = if caller.role() == Role::Owner { PEER } else { Purpose::Client };
    tokio::join!(
        call(&mut a, purpose, caller, versions[0], bindings[0]),
        answer(&mut b, node, versions[1], bindings[1])
    )
}

/// What the node takes the caller for, if both are satisfied.
async fn meet(caller: &Secret, bindings: [&[u8]; 2], node: &[Secret]) -> Option<(Purpose, Role)> {
    match shake(caller, [OURS; 2], bindings, node).await {
        (Ok(_), Ok((purpose, pass))) => Some((purpose, pass.access.role)),
        (Err(Error::WrongSecret), Err(Error::WrongSecret)) => None,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn each_of_the_nodes_secrets_and_their_tokens_connect_and_nothing_else() {
    let node = ["sesame", "barley"].map(Secret::new);
    for (role, purpose) in
        [(Role::Owner, PEER), (Role::Train, Purpose::Client), (Role::Read, Purpose::Client)]
    {
        for secret in &node {
            assert_eq!(meet(&secret.held_by(role, ""), [b"", b""], &node).await, Some((purpose, role)));
        }
        for other in ["", "rye"] {
            assert_eq!(meet(&Secret::new(other).held_by(role, ""), [b"", b""], &node).await, None);
        }
    }
    assert_eq!(meet(&node[0], [b"", b""], &[Secret::default()]).await, None);
}

/// Whether the node admits one who holds the token, and says this.
async fn is_believed(token: &Secret, claim: u8, terms: &str, node: &[Secret]) -> bool {
    let (mut a, mut b) = duplex(1024);
    let liar = async {
        let hello = [&OURS.greeting()[..], &[claim, terms.len() as u8, 0], terms.as_bytes()].concat();
        write(&mut a, &hello).await?;
        let (_, greeting) = Versions::hear(&mut a).await?;
        write(&mut a, &token.prove(&[b"caller", &hello, &greeting])).await
    };
    tokio::join!(liar, answer(&mut b, node, OURS, b"")).1.is_ok()
}

#[tokio::test]
async fn a_token_proves_only_its_own_claim_and_terms() {
    let node = [Secret::new("sesame")];
    let all_terms = ["", "-p61", "-p6162", "-p6162-e99999999999"];
    for (role, own_terms) in
        [Role::Train, Role::Read].into_iter().flat_map(|role| all_terms.map(|it| (role, it)))
    {
        let token = node[0].token(role, own_terms).unwrap();
        for (claim, terms) in (0..CLAIMS.len()).flat_map(|claim| all_terms.map(|it| (claim, it))) {
            let is_its_own = CLAIMS[claim] == (Purpose::Client, role) && terms == own_terms;
            for held in [token.clone(), format!("{}{terms}", token.strip_suffix(own_terms).unwrap())] {
                assert_eq!(is_believed(&Secret::new(held), claim as u8, terms, &node).await, is_its_own);
            }
        }
    }
}

#[tokio::test]
async fn a_node_learns_a_tokens_prefix_and_turns_down_expired_or_unknown_terms() {
    let (node, prefix) = ([Secret::new("sesame")], "ads-ü.".parse().ok());
    let with =
        async |terms: &str| shake(&node[0].held_by(Role::Train, terms), [OURS; 2], [b""; 2], &node).await;
    let lasting = Terms { prefix: prefix.clone(), expiry_s: Some(u64::MAX) };
    assert_eq!(with(&lasting.text()).await.1.unwrap().1.access.prefix, prefix);
    assert!(matches!(with("-e1").await, (Err(Error::Expired), Err(Error::Expired))));
    assert!(matches!(with("-x1").await, (Err(Error::WrongSecret), Err(Error::WrongSecret))));
}

#[tokio::test]
async fn a_later_level_turns_an_old_node_down_but_no_old_worker() {
    let (node, speaks) = ([Secret::new("sesame")], Levels::new(90, 91));
    let later = Versions { levels: LevelOffer { speaks, active: Some(Level(91)) }, ..OURS };
    let worker = node[0].held_by(Role::Train, "");
    let met = shake(&node[0], [OURS, later], [b""; 2], &node).await;
    assert!(matches!(met, (Err(Error::WrongLevel { .. }), Err(Error::WrongLevel { .. }))));
    assert_eq!(shake(&worker, [OURS, later], [b""; 2], &node).await.1.unwrap().1.access.levels, Levels::OURS);
    let met = shake(&worker, [OURS, Versions { of_workers: speaks, ..later }], [b""; 2], &node).await;
    assert!(matches!(met, (Err(Error::WrongWorkerVersion { .. }), Err(Error::WrongWorkerVersion { .. }))));
}

#[tokio::test]
async fn levels_that_are_changed_on_the_way_fail_the_proofs() {
    async fn pass_on<const N: usize>(from: &mut DuplexStream, to: &mut DuplexStream, flipped: Option<usize>) {
        let mut bytes: [u8; N] = read(from).await.unwrap();
        flipped.into_iter().for_each(|at| bytes[at] ^= 8);
        write(to, &bytes).await.unwrap();
    }
    let node = [Secret::new("sesame")];
    for flipped in (GREETING_BYTES - 10..GREETING_BYTES).flat_map(|at| [[Some(at), None], [None, Some(at)]]) {
        let ((mut a, mut front), (mut back, mut b)) = (duplex(1024), duplex(1024));
        let meddler = async {
            pass_on::<{ GREETING_BYTES + 3 }>(&mut front, &mut back, flipped[0]).await;
            pass_on::<GREETING_BYTES>(&mut back, &mut front, flipped[1]).await;
            pass_on::<32>(&mut front, &mut back, None).await;
            pass_on::<32>(&mut back, &mut front, None).await;
        };
        let met =
            tokio::join!(call(&mut a, PEER, &node[0], OURS, b""), answer(&mut b, &node, OURS, b""), meddler);
        assert!(matches!(met, (Err(Error::WrongSecret), Err(Error::WrongSecret), ())));
    }
}

#[tokio::test]
async fn a_proof_is_useless_in_another_channel() {
    let node = [Secret::new("sesame")];
    assert!(meet(&node[0], [b"one", b"one"], &node).await.is_some());
    assert!(meet(&node[0], [b"one", b"two"], &node).await.is_none());
}

#[tokio::test]
async fn an_impostor_cannot_return_the_callers_own_proof() {
    let (mut a, mut b) = duplex(1024);
    let impostor = async {
        let hello: [u8; GREETING_BYTES + 3] = read(&mut b).await.unwrap();
        write(&mut b, &hello[..GREETING_BYTES]).await.unwrap();
        let proof: [u8; 32] = read(&mut b).await.unwrap();
        write(&mut b, &proof).await.unwrap();
    };
    let secret = Secret::new("sesame");
    let (result, ()) = tokio::join!(call(&mut a, Purpose::Client, &secret, OURS, b""), impostor);
    assert!(matches!(result, Err(Error::WrongSecret)));
}

#[tokio::test]
async fn another_version_is_told_ours() {
    let (mut a, mut b) = duplex(1024);
    write(&mut a, &[&MAGIC[..], &99u32.to_le_bytes(), b"news"].concat()).await.unwrap();
    a.shutdown().await.unwrap();
    assert!(matches!(answer(&mut b, &[], OURS, b"").await, Err(Error::WrongVersion { theirs: 99 })));
    read_preamble(&mut a).await.unwrap();
}

#[tokio::test]
async fn release_0_3_0_is_refused_before_any_proof() {
    let old = Versions { levels: LevelOffer { speaks: Levels::new(1, 1), active: None }, ..OURS };
    let (secret, (mut a, mut b)) = (Secret::new("sesame"), duplex(1024));
    let caller = async move { call(&mut a, Purpose::Client, &secret, old, b"").await };
    let met = tokio::join!(caller, answer(&mut b, &[], OURS, b""));
    assert!(matches!(met, (Err(Error::WrongVersion { theirs: REFUSED_VERSION }), Err(Error::TooOld))));

    let (mut a, mut b) = duplex(1024);
    write(&mut b, &old.greeting()).await.unwrap();
    assert!(matches!(Greetings::call(&mut a, PEER, &Secret::new("sesame"), OURS).await, Err(Error::TooOld)));
}

#[tokio::test]
async fn a_browser_is_a_stranger() {
    let (mut a, mut b) = duplex(1024);
    write(&mut a, b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(matches!(answer(&mut b, &[], OURS, b"").await, Err(Error::Stranger)));
}

/// Its bytes are spelled out, so this fails if a node would turn away a worker of release 0.4.0, or a token that it has issued.
#[tokio::test]
async fn a_worker_of_level_2_is_admitted() {
    let terms = "-p6164732e-e99999999999";
    let issued =
        ["embedps-train-678daedab94172616ee4c6a87ce273b8f442637d327987eabace3feb71cfc6d5", terms].concat();
    let token = Secret::new(&issued);
    assert_eq!(Secret::new("sesame").token(Role::Train, terms).unwrap(), issued);
    assert_eq!(
        crate::hex::hex(&token.prove(&[b"a", b"", b"bc"])),
        "a43735a3f86d0fa4f4b08c2eac2eada07d123c97ff94fee36ef5de31569e6a9e"
    );
    let preamble = b"embedps\0\x09\0\0\0";
    let hello =
        [&preamble[..], &[7; 32], &[1, 0, 2, 0, 0, 0, 1, 0, 1, 0], &[4, 23, 0], terms.as_bytes()].concat();
    let (mut a, mut b) = duplex(1024);
    let worker = async {
        write(&mut a, &hello).await.unwrap();
        let greeting: [u8; 54] = read(&mut a).await.unwrap();
        assert!(greeting.starts_with(preamble));
        write(&mut a, &token.prove(&[b"caller", &hello, &greeting, b""])).await.unwrap();
        assert_eq!(read(&mut a).await.unwrap(), token.prove(&[b"node", &hello, &greeting, b""]));
    };
    let node = [Secret::new("sesame")];
    let (purpose, pass) = tokio::join!(worker, answer(&mut b, &node, OURS, b"")).1.unwrap();
    assert_eq!((purpose, pass.access.role), (Purpose::Client, Role::Train));
    assert_eq!(pass.terms.text(), terms);
}
