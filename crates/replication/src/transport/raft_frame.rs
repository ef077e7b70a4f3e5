//! The wire form of Raft traffic: all of one host's messages to one peer in one frame.

use std::io;

use bytes::{BufMut, Bytes};
use forklog_kafka::wire::OutputBuffer;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use super::RAFT_FRAME;
use crate::GroupId;
use crate::identity::DiskPosition;
use crate::replica::log::EntryHeader;
use crate::replica::recovery::RecoveryReport;

/// The message types that cross the network, by their code on the wire.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

pub(crate) enum GroupMessage {
    Raft(Box<Message>),
    RecoveryQuery { nonce: u64 },
    RecoveryReply { nonce: u64, report: RecoveryReport },
}

#[derive(Serialize, Deserialize)]
pub(super) enum MessageHeader<'a> {
    /// The entries' data follows.
    Raft {
        type_code: u8,
        term: u64,
        log_term: u64,
        index: u64,
        commit: u64,
        commit_term: u64,
        reject_hint: Option<u64>,
        context: &'a [u8],
        entries: Vec<EntryHeader>,
    },
    RecoveryQuery {
        nonce: u64,
    },
    RecoveryReply {
        nonce: u64,
        report: RecoveryReport,
    },
}

fn put_serialized(output: &mut OutputBuffer, value: &impl Serialize) {
    postcard::to_io(value, output.get_tail_mut().writer()).expect("writing to memory succeeds");
}

pub(super) fn encode_header(output: &mut OutputBuffer, group_id: GroupId, header: MessageHeader) {
    put_serialized(output, &(group_id, header));
}

pub(super) fn encode_raft_message(output: &mut OutputBuffer, group_id: GroupId, message: &Message) {
    let type_code = MESSAGE_TYPES.iter().position(|&known| known == message.msg_type);
    let header = MessageHeader::Raft {
        type_code: type_code.expect("proposals and reads are never forwarded") as u8,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject_hint: message.reject.then_some(message.reject_hint),
        context: &message.context,
        entries: message.entries.iter().map(EntryHeader::from_entry).collect(),
    };
    encode_header(output, group_id, header);
    message.entries.iter().for_each(|entry| output.push_bytes(entry.data.clone()));
}

/// Appends a frame around the encoded `messages`.
pub(super) fn encode_raft_frame(
    output: &mut OutputBuffer,
    position: DiskPosition,
    messages: OutputBuffer,
) {
    let mut buffer = [0; 32];
    let header =
        postcard::to_slice(&position, &mut buffer).expect("three varints take 30 bytes at most");
    output.put_u32((1 + header.len() + messages.len()) as u32);
    output.put_u8(RAFT_FRAME);
    output.put_slice(header);
    output.append(messages);
}

pub(crate) struct RaftFrame {
    pub sender_position: DiskPosition,
    pub messages: Vec<(GroupId, GroupMessage)>,
}

impl RaftFrame {
    pub fn decode(frame: &[u8]) -> io::Result<Self> {
        let Some((&RAFT_FRAME, body)) = frame.split_first() else {
            return Err(io::Error::other("not a Raft frame"));
        };
        let (sender_position, mut input) =
            postcard::take_from_bytes(body).map_err(io::Error::other)?;
        let mut messages = Vec::new();
        while !input.is_empty() {
            let (group_id, header);
            ((group_id, header), input) =
                postcard::take_from_bytes(input).map_err(io::Error::other)?;
            messages.push((group_id, decode_message(header, &mut input)?));
        }
        Ok(Self { sender_position, messages })
    }
}

fn decode_message(header: MessageHeader, input: &mut &[u8]) -> io::Result<GroupMessage> {
    Ok(match header {
        MessageHeader::RecoveryQuery { nonce } => GroupMessage::RecoveryQuery { nonce },
        MessageHeader::RecoveryReply { nonce, report } => {
            GroupMessage::RecoveryReply { nonce, report }
        }
        MessageHeader::Raft {
            type_code,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject_hint,
            context,
            entries,
        } => GroupMessage::Raft(Box::new(Message {
            msg_type: *MESSAGE_TYPES
                .get(usize::from(type_code))
                .ok_or(io::ErrorKind::InvalidData)?,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject: reject_hint.is_some(),
            reject_hint: reject_hint.unwrap_or(0),
            context: Bytes::copy_from_slice(context),
            entries: EntryHeader::decode_entries(entries, index, input)?.into(),
            ..Message::default()
        })),
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};
    use proptest::test_runner::RngSeed;
    use raft::eraftpb::Entry;

    use super::*;
    use crate::replica::log::create_checkpoint_entry;

    fn generate_message() -> impl Strategy<Value = Message> {
        let bytes = || vec(any::<u8>(), 0..40).prop_map(Bytes::from);
        let entries = vec((any::<u64>(), any::<bool>(), bytes()), 0..4);
        let numbers = (any::<[u64; 4]>(), 0..u64::MAX - 4, any::<Option<u64>>());
        (select(&MESSAGE_TYPES[..]), numbers, bytes(), entries).prop_map(
            |(msg_type, ([term, log_term, commit, commit_term], index, hint), context, entries)| {
                let create_entry = |((term, is_checkpoint, data), index)| Entry {
                    term,
                    index,
                    data,
                    ..if is_checkpoint { create_checkpoint_entry() } else { Entry::default() }
                };
                Message {
                    msg_type,
                    term,
                    log_term,
                    index,
                    commit,
                    commit_term,
                    reject: hint.is_some(),
                    reject_hint: hint.unwrap_or(0),
                    context,
                    entries: entries.into_iter().zip(index + 1..).map(create_entry).collect(),
                    ..Message::default()
                }
            },
        )
    }

    /// Returns the frame without its length prefix.
    fn encode_frame(position: DiskPosition, messages: &[(GroupId, Message)]) -> Vec<u8> {
        let (mut body, mut output) = (OutputBuffer::default(), OutputBuffer::default());
        for (group_id, message) in messages {
            encode_raft_message(&mut body, *group_id, message);
        }
        encode_raft_frame(&mut output, position, body);
        let mut frame = Vec::new();
        futures::executor::block_on(output.write_to(&mut frame)).unwrap();
        let (length, frame) = frame.split_first_chunk().unwrap();
        assert_eq!(u32::from_be_bytes(*length) as usize, frame.len());
        frame.to_vec()
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 2000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn decodes_what_was_encoded(
            [incarnation, boot_id, wal_sequence] in any::<[u64; 3]>(),
            messages in vec((any::<GroupId>(), generate_message()), 0..4),
        ) {
            let position = DiskPosition { incarnation, boot_id, wal_sequence };
            let frame = RaftFrame::decode(&encode_frame(position, &messages))?;
            let decoded = frame.messages.into_iter().map(|(group_id, message)| match message {
                GroupMessage::Raft(message) => (group_id, *message),
                _ => panic!("expected a Raft message for group {group_id}"),
            });
            prop_assert_eq!((frame.sender_position, Vec::from_iter(decoded)), (position, messages));
        }

        /// Random bytes alone rarely pass the first header, so they replace a range of a valid frame.
        #[test]
        fn arbitrary_bytes_cause_no_panic_and_no_entry_longer_than_the_frame(
            messages in vec((any::<GroupId>(), generate_message()), 0..4),
            start in any::<Index>(),
            removed_length in prop_oneof![0..4_usize, Just(usize::MAX)],
            inserted in vec(prop_oneof![any::<u8>(), Just(0xff), 0..3_u8], 0..24),
        ) {
            let mut frame = encode_frame(DiskPosition::default(), &messages);
            let start = start.index(frame.len());
            frame.splice(start..start.saturating_add(removed_length).min(frame.len()), inserted);
            for (_, message) in RaftFrame::decode(&frame).into_iter().flat_map(|f| f.messages) {
                if let GroupMessage::Raft(message) = message {
                    let length: usize = message.entries.iter().map(|e| 1 + e.data.len()).sum();
                    prop_assert!(length < frame.len());
                }
            }
        }
    }
}
