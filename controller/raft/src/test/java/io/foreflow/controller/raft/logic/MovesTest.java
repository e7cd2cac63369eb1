package io.foreflow.controller.raft.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Move;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where replica 0 dials replica 2, which was first at {@link #FIRST}. */
class MovesTest {
    private static final Address FIRST = Address.loopback(10);
    private static final Address SECOND = Address.loopback(11);
    private static final Address THIRD = Address.loopback(12);

    private Moves moves = empty(FIRST);

    private static List<Address> listing(Address last) {
        return List.of(Address.loopback(1), Address.loopback(2), last);
    }

    private static Moves empty(Address listed) {
        return new Moves(0, listing(listed), List.of());
    }

    private Address restartListing(Address listed) {
        moves = new Moves(0, listing(listed), moves.all());
        return moves.addresses().get(2);
    }

    @Test
    void theLatestMoveOverridesEveryEarlierAddress() {
        moves.move(2, SECOND);
        moves.move(2, THIRD);

        assertThat(restartListing(FIRST)).isEqualTo(THIRD);
        assertThat(restartListing(SECOND)).isEqualTo(THIRD);
    }

    @Test
    void settingsThatHaveCaughtUpDecideFromThenOnForEveryReplica() {
        moves.move(2, SECOND);
        Moves neverEdited = empty(FIRST);
        neverEdited.learn(moves.all());
        assertThat(neverEdited.addresses()).endsWith(SECOND);
        restartListing(SECOND);

        assertThat(restartListing(FIRST)).isEqualTo(FIRST);
        neverEdited.learn(moves.all());
        assertThat(neverEdited.addresses()).endsWith(FIRST);
    }

    @Test
    void anotherReplicasEditDoesNotCountAsThisOnes() {
        moves.move(2, SECOND);
        restartListing(SECOND);
        Moves neverEdited = empty(FIRST);
        neverEdited.learn(moves.all());
        moves = neverEdited;

        assertThat(restartListing(FIRST)).isEqualTo(SECOND);
    }

    @Test
    void aMoveBackHoldsThoughTheFileHasMeanwhileBeenEditedForTheFirst() {
        Moves peer = empty(FIRST);
        peer.move(2, SECOND);
        peer.move(2, FIRST);
        moves.learn(peer.all());

        assertThat(restartListing(SECOND)).isEqualTo(FIRST);
    }

    @Test
    void aNameThatHasFollowedAMoveIsOverriddenOnlyByTheNext() {
        moves.move(2, SECOND);
        List<Move> asPeersKnowIt = moves.all();
        moves.nameArrived(2, SECOND);
        moves.learn(asPeersKnowIt);
        assertThat(restartListing(FIRST)).isEqualTo(FIRST);

        moves.move(2, THIRD);
        moves.nameArrived(2, SECOND);
        assertThat(restartListing(FIRST)).isEqualTo(THIRD);
    }

    @Test
    void anAddressThatThePlaceNeverHadIsDialledAsListed() {
        moves.move(2, SECOND);

        assertThat(restartListing(THIRD)).isEqualTo(THIRD);
    }
}
