package io.foreflow.controller.raft.logic;

import com.google.protobuf.ByteString;
import io.foreflow.wire.replica.Append;
import io.foreflow.wire.replica.Appended;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.Entry;
import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Position;
import io.foreflow.wire.replica.SnapshotOffer;
import io.foreflow.wire.replica.Vote;
import io.foreflow.wire.replica.VoteRequest;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import java.util.stream.IntStream;

/** Translates between MicroRaft's objects and Foreflow's own wire and disk formats, which owe nothing to it. */
final class RaftMessages {
    static final String GROUP = "foreflow";

    private static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

    private final RaftGroupMembersView members;
    private final int appendMaxBytes;

    RaftMessages(int replicaCount, int appendMaxBytes) {
        List<RaftEndpoint> endpoints = IntStream.range(0, replicaCount)
                .<RaftEndpoint>mapToObj(ReplicaEndpoint::new)
                .toList();
        members = MODEL.createRaftGroupMembersViewBuilder()
                .setMembers(endpoints)
                .setVotingMembers(endpoints)
                .build();
        this.appendMaxBytes = appendMaxBytes;
    }

    static Entry encode(LogEntry entry) {
        return Entry.newBuilder()
                .setTerm(entry.getTerm())
                .setIndex(entry.getIndex())
                .setData((ByteString) entry.getOperation())
                .build();
    }

    /** Takes appends, their acknowledgements, and the messages of elections. */
    PeerMessage.Builder encode(RaftMessage message) {
        PeerMessage.Builder out = PeerMessage.newBuilder().setTerm(message.getTerm());
        if (message instanceof AppendEntriesRequest request) {
            return out.setAppend(encodeAppend(request));
        } else if (message instanceof AppendEntriesSuccessResponse response) {
            return out.setAppended(Appended.newBuilder()
                    .setLastIndex(response.getLastLogIndex())
                    .setFlow(response.getFlowControlSequenceNumber()));
        } else if (message instanceof PreVoteRequest request) {
            return out.setVoteRequest(VoteRequest.newBuilder()
                    .setTrial(true)
                    .setLast(Positions.of(request.getLastLogTerm(), request.getLastLogIndex())));
        } else if (message instanceof io.microraft.model.message.VoteRequest request) {
            return out.setVoteRequest(VoteRequest.newBuilder()
                    .setLast(Positions.of(request.getLastLogTerm(), request.getLastLogIndex())));
        } else if (message instanceof PreVoteResponse response) {
            return out.setVote(Vote.newBuilder().setTrial(true).setGranted(response.isGranted()));
        }
        return out.setVote(Vote.newBuilder().setGranted(((VoteResponse) message).isGranted()));
    }

    /** MicroRaft bounds a request by its count of entries. Any prefix is as valid, so this bounds it by size. */
    private Append.Builder encodeAppend(AppendEntriesRequest request) {
        Append.Builder append = Append.newBuilder()
                .setPrevious(Positions.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                .setCommitIndex(request.getCommitIndex())
                .setFlow(request.getFlowControlSequenceNumber());
        long sizeBytes = 0;
        for (LogEntry entry : request.getLogEntries()) {
            Entry encoded = encode(entry);
            sizeBytes += encoded.getSerializedSize();
            if (sizeBytes > appendMaxBytes && append.getEntriesCount() > 0) {
                break;
            }
            append.addEntries(encoded);
        }
        return append;
    }

    RaftMessage decode(int from, int term, Append append) {
        return MODEL.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP)
                .setSender(new ReplicaEndpoint(from))
                .setTerm(term)
                .setPreviousLogTerm(append.getPrevious().getTerm())
                .setPreviousLogIndex(append.getPrevious().getIndex())
                .setCommitIndex(append.getCommitIndex())
                .setLogEntries(decode(append.getEntriesList()))
                .setFlowControlSequenceNumber(append.getFlow())
                .build();
    }

    RaftMessage decode(int from, int term, Appended appended) {
        return MODEL.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(GROUP)
                .setSender(new ReplicaEndpoint(from))
                .setTerm(term)
                .setLastLogIndex(appended.getLastIndex())
                .setFlowControlSequenceNumber(appended.getFlow())
                .build();
    }

    RaftMessage decode(int from, int term, VoteRequest request) {
        Position last = request.getLast();
        return request.getTrial()
                ? MODEL.createPreVoteRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(new ReplicaEndpoint(from))
                        .setTerm(term)
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .build()
                : MODEL.createVoteRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(new ReplicaEndpoint(from))
                        .setTerm(term)
                        .setLastLogTerm(last.getTerm())
                        .setLastLogIndex(last.getIndex())
                        .setSticky(true)
                        .build();
    }

    RaftMessage decode(int from, int term, Vote vote) {
        return vote.getTrial()
                ? MODEL.createPreVoteResponseBuilder()
                        .setGroupId(GROUP)
                        .setSender(new ReplicaEndpoint(from))
                        .setTerm(term)
                        .setGranted(vote.getGranted())
                        .build()
                : MODEL.createVoteResponseBuilder()
                        .setGroupId(GROUP)
                        .setSender(new ReplicaEndpoint(from))
                        .setTerm(term)
                        .setGranted(vote.getGranted())
                        .build();
    }

    /** To MicroRaft a snapshot is one empty chunk, which it gets once the real thing is on this replica's disk. */
    RaftMessage decode(int from, int term, SnapshotOffer offer, boolean fetched) {
        return MODEL.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP)
                .setSender(new ReplicaEndpoint(from))
                .setSenderLeader(true)
                .setTerm(term)
                .setSnapshotTerm(offer.getPosition().getTerm())
                .setSnapshotIndex(offer.getPosition().getIndex())
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(fetched ? chunk(offer.getPosition()) : null)
                .setSnapshottedMembers(List.of(new ReplicaEndpoint(from)))
                .setGroupMembersView(members)
                .setFlowControlSequenceNumber(offer.getFlow())
                .build();
    }

    SnapshotEntry snapshotAt(Position position) {
        return MODEL.createSnapshotEntryBuilder()
                .setTerm(position.getTerm())
                .setIndex(position.getIndex())
                .setSnapshotChunks(List.of(chunk(position)))
                .setGroupMembersView(members)
                .build();
    }

    RestoredRaftState restored(int self, Ballot ballot, StoredState stored) {
        return new RestoredRaftState(
                MODEL.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new ReplicaEndpoint(self))
                        .setVoting(true)
                        .build(),
                members,
                MODEL.createRaftTermPersistentStateBuilder()
                        .setTerm(ballot.getTerm())
                        .setVotedFor(new ReplicaEndpoint(ballot.getVotedFor()))
                        .build(),
                snapshotAt(stored.snapshot()),
                decode(stored.entries()));
    }

    private SnapshotChunk chunk(Position position) {
        return MODEL.createSnapshotChunkBuilder()
                .setTerm(position.getTerm())
                .setIndex(position.getIndex())
                .setOperation(ByteString.EMPTY)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(members)
                .build();
    }

    private static List<LogEntry> decode(List<Entry> entries) {
        return entries.stream()
                .map(entry -> MODEL.createLogEntryBuilder()
                        .setTerm(entry.getTerm())
                        .setIndex(entry.getIndex())
                        .setOperation(entry.getData())
                        .build())
                .toList();
    }
}
