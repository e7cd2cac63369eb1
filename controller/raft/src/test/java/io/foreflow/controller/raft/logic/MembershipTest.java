package io.foreflow.controller.raft.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.LogRecord;
import io.foreflow.wire.replica.Member;
import io.foreflow.wire.replica.Naming;
import io.foreflow.wire.replica.PeerMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
    private static Membership start(int self, int count, Ballot.Builder... ballots) {
        List<LogRecord> records = Stream.of(ballots)
                .map(ballot -> LogRecord.newBuilder().setBallot(ballot).build())
                .toList();
        return new Membership(self, Scripted.addresses(count), StoredState.replay(Positions.START, records));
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

    private static PeerMessage.Builder from(long cluster, long generation) {
        return PeerMessage.newBuilder()
                .setCluster(cluster)
                .setGeneration(generation)
                .addAllGenerations(List.of(0L, generation, 0L));
    }

    @Test
    void aDirectoryThatNamesNoMembersLeadsAloneOnlyOnceThatIsConfirmed() {
        Ballot.Builder alwaysLed = Ballot.newBuilder().setTerm(2).setVotedFor(0);

        assertThatThrownBy(() -> start(0, 1, alwaysLed)).hasMessageContaining("replica recover");
        assertThat(start(0, 3, alwaysLed).member().getReplicaCount()).isEqualTo(3);
        assertThat(start(0, 1, alwaysLed.setAcceptsLoss(true)).member().getReplicaCount())
                .isOne();
    }

    @Test
    void survivorsThatAreRecoveredIntoASmallerClusterShareANewName() {
        long name = start(0, 3, ballotOf(0, 5).setAcceptsLoss(true)).name.value();

        assertThat(start(1, 3, ballotOf(4, 5).setAcceptsLoss(true)).name.value())
                .isEqualTo(name);
        assertThat(name).isNotIn(0L, 9L);
    }

    @Test
    void aLaterLeaderProposesTheNameThatAnEarlierOneMayHaveSettledOn() {
        Membership next = start(0, 3, Ballot.newBuilder());
        next.learnFrom(
                1,
                from(0, 5).setNaming(Naming.newBuilder().setTerm(3).setName(77)).build(),
                true);
        next.learnFrom(
                2,
                from(0, 5).setNaming(Naming.newBuilder().setTerm(2).setName(66)).build(),
                true);
        Membership restarted = start(0, 3, Ballot.newBuilder().setMember(next.member()));

        restarted.name.propose(4, 88);

        assertThat(restarted.name.proposal().getName()).isEqualTo(77);
    }

    @Test
    void aNamelessLogBelievesAMajorityButNotOneStartingPeer() {
        ClusterName name = start(0, 3, Ballot.newBuilder()).name;

        assertThat(name.admits(1, from(8, 0).build(), false)).isFalse();
        assertThat(name.strangers()).containsExactly(1);
        assertThat(name.admits(2, from(8, 0).build(), false)).isTrue();
    }

    @Test
    void anEmptyDirectoryJoinsNeitherOfTwoClusters() {
        ClusterName empty = start(0, 3).name;
        empty.admits(1, from(8, 0).build(), false);
        empty.admits(2, from(9, 0).build(), false);
        assertThat(empty.strangers()).containsExactly(1, 2);
    }

    @Test
    void anotherClustersGenerationsDoNotSpreadThroughAnEmptyDirectory() {
        Membership empty = start(0, 3);
        empty.learnFrom(1, from(8, 500).build(), false);
        Membership named = start(2, 3, ballotOf(2, 3));

        named.learnFrom(0, empty.stamp(PeerMessage.newBuilder()).build(), true);
        empty.learnFrom(2, named.stamp(PeerMessage.newBuilder()).build(), false);

        assertThat(named.generations.latest()).containsOnly(0L);
        assertThat(empty.generations.latest()).containsOnly(0L);
    }
}
