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
