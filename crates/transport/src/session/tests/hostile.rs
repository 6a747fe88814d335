//! What a session does with packets that no honest peer sends.

use super::super::packet::{Ack, PACKETS_OF_A_KEY, units_in};
use super::*;

/// A packet from validator 0, under the key `[secret; 32]`.
fn packet(secret: u8, number: u64, ack: Ack, pieces: &[Piece<'_>]) -> Vec<u8> {
    let mut packet = Vec::new();
    let mut draft = PacketWriter::new(&mut packet, PACKET_BYTES);
    assert!(pieces.iter().all(|piece| draft.add(piece)));
    let preface = Preface { prompt: false, is_padded: false, ack, ack_delay: Duration::ZERO };
    draft.seal(&mut Key::new(&[secret; 32]), ValidatorId(0), number, preface);
    packet
}

/// The first piece of a message of the control lane.
fn piece(message: u32, message_len: usize) -> Piece<'static> {
    let bytes = &[0; PIECE_BYTES][..message_len.min(PIECE_BYTES)];
    let units = units_in(bytes.len());
    Piece { id: PieceId { lane: 1, message, index: 0, units }, message_len, bytes }
}

/// Whether validator 1 took each packet for its peer's and new, up to the first violation.
fn read(packets: impl IntoIterator<Item = Vec<u8>>) -> Result<Vec<bool>, Violation> {
    let now = Instant::now();
    let mut victim = session(1, now);
    let mut read = |mut packet: Vec<u8>| {
        Head::of(&packet).map_or(Ok(false), |head| victim.read(head, &mut packet, now, &mut drop))
    };
    packets.into_iter().map(&mut read).collect()
}

fn read_pieces(pieces: &[Piece<'_>]) -> Result<(), Violation> {
    let packets = (0..).zip(pieces).map(|(number, &one)| packet(0, number, Ack::default(), &[one]));
    read(packets).map(drop)
}

#[test]
fn a_packet_that_is_altered_reflected_or_replayed_is_ignored() {
    let empty = |number| packet(0, number, Ack::default(), &[]);
    let altered = (0..empty(5).len()).map(|at| {
        let mut packet = empty(5);
        packet[at] ^= 1;
        packet
    });
    assert!(!read(altered).unwrap().contains(&true));
    assert_eq!(read([packet(1, 5, Ack::default(), &[])]), Ok(vec![false]));
    assert_eq!(read([5, 5, 4, 500, 5].map(empty)), Ok(vec![true, false, true, true, false]));
}

#[test]
fn packets_that_overtake_each_other_at_a_change_of_key_are_all_read() {
    let around =
        |half: u64| [0, -2, 1, -1].map(|by| (half * PACKETS_OF_A_KEY / 2).strict_add_signed(by));
    let numbers = (1..9).flat_map(around);
    let packets = numbers.map(|number| packet(0, number, Ack::default(), &[]));
    assert_eq!(read(packets), Ok(vec![true; 32]));
}

#[test]
fn a_forged_packet_changes_no_key() {
    let forged = packet(1, 2 * PACKETS_OF_A_KEY - 1, Ack::default(), &[]);
    assert_eq!(read([forged, packet(0, 0, Ack::default(), &[])]), Ok(vec![false, true]));
}

#[test]
fn an_acknowledgement_of_what_was_never_sent_is_refused() {
    assert_eq!(read([packet(0, 0, Ack { next: 1, arrived: 1 }, &[])]), Err(Violation::FalseAck));
}

#[test]
fn a_peer_cannot_make_a_lane_hold_more_than_its_limits() {
    let last = MAX_OPEN_MESSAGES as u32 - 1;
    assert_eq!(read_pieces(&[piece(0, MAX_MESSAGE_BYTES), piece(last, 1)]), Ok(()));
    assert_eq!(read_pieces(&[piece(0, MAX_MESSAGE_BYTES + 1)]), Err(Violation::Oversized));
    assert_eq!(read_pieces(&[piece(last + 1, 1)]), Err(Violation::TooMuchOpen));
    let two = [piece(0, MAX_MESSAGE_BYTES), piece(1, MAX_MESSAGE_BYTES)];
    assert_eq!(read_pieces(&two), Err(Violation::TooMuchOpen));
}

#[test]
fn all_four_lanes_together_hold_one_large_message_and_a_little_more_each() {
    let own = OWN_BYTES_OF_ALL_LINKS / 150;
    let on = |lane, len| Piece { id: PieceId { lane, ..piece(0, len).id }, ..piece(0, len) };
    let large = on(3, MAX_MESSAGE_BYTES);
    assert_eq!(read_pieces(&[large, on(0, own), on(1, own), on(2, own)]), Ok(()));
    assert_eq!(read_pieces(&[large, on(2, 2 * own)]), Err(Violation::TooMuchOpen));
}

#[test]
fn a_piece_must_agree_with_its_message() {
    let beyond = Piece { id: PieceId { index: 1, ..piece(0, 1).id }, ..piece(0, 1) };
    let no_lane = Piece { id: PieceId { lane: 4, ..piece(0, 1).id }, ..piece(0, 1) };
    let short = Piece { bytes: &[], ..piece(0, 1) };
    let of_units = |units| Piece { id: PieceId { units, ..piece(0, 1).id }, ..piece(0, 1) };
    let changed = [piece(1, 1), piece(1, 2)];
    for pieces in [&[beyond][..], &[no_lane], &[short], &[of_units(0)], &[of_units(2)], &changed] {
        assert_eq!(read_pieces(pieces), Err(Violation::Malformed));
    }
}

#[test]
fn a_peer_that_claims_to_lose_everything_gets_no_more_than_the_express_rate() {
    let start = Instant::now();
    let (mut victim, mut sent) = (session(1, start), Vec::new());
    (0..100).for_each(|_| victim.push(vec![0; VERTEX].into(), Lane::Round));
    for ms in 0..1000 {
        let now = start + Duration::from_millis(ms);
        while victim.write_express(&mut sent, now) {}
        let mut lie = packet(0, ms, Ack { next: victim.next_packet, arrived: 0 }, &[]);
        victim.read(Head::of(&lie).unwrap(), &mut lie, now, &mut drop).unwrap();
    }
    let allowed = EXPRESS_BURST_BYTES + EXPRESS_BYTES_PER_SECOND;
    assert!((allowed / 2..allowed * 5 / 4).contains(&sent.len()), "{} bytes", sent.len());
}
