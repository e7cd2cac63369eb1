package io.foreflow.controller.raft.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.LogRecord;
import io.foreflow.wire.replica.Member;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
    private static Membership start(int self, int count, Ballot.Builder... ballots) {
        List<LogRecord> records = Stream.of(ballots)
                .map(ballot -> LogRecord.newBuilder().setBallot(ballot).build())
                .toList();
        return new Membership(self, count, StoredState.replay(Positions.START, records), new Random(1));
    }

    private static Ballot.Builder ballotOf(int replica, int count) {
        return Ballot.newBuilder()
                .setMember(Member.newBuilder().setCluster(9).setReplica(replica).setReplicaCount(count));
    }

    @ParameterizedTest
    @CsvSource({"0, 3, 0, 1", "1, 3, 0, 1", "1, 3, 2, 3", "0, 5, 0, 3", "0, 1, 0, 3", "0, 3, 0, 7", "0, 5, 0, 7"})
    void refusesAnotherPlaceOrCount(int was, int wasOf, int self, int count) {
        assertThatThrownBy(() -> start(self, count, ballotOf(was, wasOf)))
                .hasMessageContaining("belongs to replica " + was + " of " + wasOf);
    }

    @Test
    void ballotsThatNameNoMembersStillShowThatThereWerePeers() {
        Ballot.Builder forItself = Ballot.newBuilder().setTerm(2).setVotedFor(0);
        assertThat(start(0, 1, Ballot.newBuilder().setTerm(2), forItself)
                        .member()
                        .getReplicaCount())
                .as("a lone replica stores each term before its vote")
                .isOne();
        assertThatThrownBy(() -> start(0, 1, Ballot.newBuilder().setTerm(1).setVotedFor(2), forItself))
                .hasMessageContaining("several");
        assertThatThrownBy(() -> start(0, 1, Ballot.newBuilder().setTerm(1), forItself))
                .hasMessageContaining("several");
    }

    @Test
    void onlyReplicaZeroNamesAClusterAndOnlyIfNobodyKnowsAName() {
        assertThat(start(1, 3).learnName(true)).isFalse();
        assertThat(start(0, 3).learnName(false)).isFalse();
        assertThat(start(0, 3).learnName(true)).isTrue();

        Membership emptied = start(0, 3);
        emptied.admits(2, 9);
        emptied.learnName(true);
        assertThat(emptied.cluster()).isEqualTo(9);
    }

    @Test
    void anEmptyDirectoryJoinsNeitherOfTwoClusters() {
        Membership empty = start(0, 3);
        empty.admits(1, 8);
        empty.admits(2, 9);
        assertThat(empty.strangers()).containsExactly(1, 2);
        assertThat(empty.learnName(true)).isFalse();
    }
}
