//! A leader's proposals: staged until a round, merged into few entries, and answered at their apply.

use std::collections::VecDeque;
use std::ops::Range;

use raft::eraftpb::Entry;
use tokio::sync::oneshot;

use super::Replica;
use crate::{ReplicaError, StateMachine};

pub(super) type ProposalReply<M> =
    oneshot::Sender<Result<<M as StateMachine>::Output, ReplicaError>>;

struct SubmittedProposal<M: StateMachine> {
    entry_index: u64,
    /// Its part of the output, if the entry has several proposals.
    output_range: Option<Range<usize>>,
    /// Dropping it reports an unknown outcome.
    reply: ProposalReply<M>,
}

/// The proposals that are in the log and not yet applied, in log order.
pub(super) struct SubmittedProposals<M: StateMachine>(VecDeque<SubmittedProposal<M>>);

impl<M: StateMachine> SubmittedProposals<M> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Returns whether the entry at `entry_index` has a proposal.
    pub fn send_replies(&mut self, entry_index: u64, output: M::Output) -> bool {
        let mut has_proposal = false;
        while let Some(proposal) = self.0.pop_front_if(|p| p.entry_index == entry_index) {
            has_proposal = true;
            let Some(range) = proposal.output_range else {
                let _ = proposal.reply.send(Ok(output));
                break;
            };
            let _ = proposal.reply.send(Ok(M::select_output(&output, range)));
        }
        has_proposal
    }
}

impl<M: StateMachine> Replica<M> {
    pub(crate) fn has_uncommitted_proposals(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| !leadership.proposals.0.is_empty())
    }

    pub(super) fn refuse_staged_proposals(&mut self) {
        for reply in self.staged_proposals.drain(..).filter_map(|(_, reply)| reply) {
            let _ = reply.send(Err(ReplicaError::NotLeader));
        }
    }

    /// Appends the staged proposals to the log. The host calls it in each round.
    pub fn submit_proposals(&mut self) {
        if self.staged_proposals.is_empty() {
            return;
        }
        let raft = &mut self.raft.raft;
        let leadership = self.leadership.as_mut().filter(|_| raft.lead_transferee.is_none());
        let Some(leadership) = leadership else { return self.refuse_staged_proposals() };
        self.is_poll_required = true;
        let (mut entries, mut staged) = (Vec::new(), self.staged_proposals.drain(..));
        for entry_index in raft.raft_log.last_index() + 1.. {
            let proposals = staged.as_slice().iter().take_while(|(_, reply)| reply.is_some());
            let mut add_proposal = |reply, output_range| {
                leadership.proposals.0.push_back(SubmittedProposal {
                    entry_index,
                    output_range,
                    reply,
                })
            };
            if let Some((data, lengths)) =
                M::merge_commands(proposals.map(|(entry, _)| &entry.data))
            {
                let mut end = 0;
                for (length, (_, reply)) in lengths.into_iter().zip(&mut staged) {
                    end += length;
                    add_proposal(
                        reply.expect("only proposals are merged"),
                        Some(end - length..end),
                    );
                }
                entries.push(Entry { data, ..Entry::default() });
                continue;
            }
            let Some((entry, reply)) = staged.next() else { break };
            match reply {
                Some(reply) => add_proposal(reply, None),
                None => leadership.checkpoint_proposal_index = entry_index,
            }
            entries.push(entry);
        }
        assert!(raft.append_entry(&mut entries), "uncommitted entries have no size limit");
        raft.bcast_append();
    }
}
