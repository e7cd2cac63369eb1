package io.foreflow.protocol.receiver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Resume;
import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Plays the controllers by hand, against a leaf that holds rules from the leader of term 5. */
class ReceiverTest implements ControllerLinks {
    private static final Rules RULES =
            Rules.newBuilder().addRules(Rule.newBuilder().setLabel(1)).build();
    private static final Rules NONE = Rules.getDefaultInstance();

    private final List<ToController> sent = new ArrayList<>();
    private final List<Integer> reconnected = new ArrayList<>();
    private final List<Rules> tables = new ArrayList<>();

    private final List<Long> decidedNanos = new ArrayList<>();
    private final History history = new History() {
        @Override
        public void record(String event, Object... fields) {
            assertThat(event).isNotEqualTo("epoch_accepted");
        }

        @Override
        public void recordAt(long atNanos, String event, Object... fields) {
            decidedNanos.add(atNanos);
        }
    };

    // Close to where the clock wraps.
    private long nowNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(100);
    private final Receiver leaf = new SwitchReceiver(
            new NodeId(NodeId.Role.LEAF, 0),
            tables::add,
            new ReceiverIo(
                    3,
                    this,
                    new Random(1),
                    history,
                    Safeguards.STANDARD,
                    TopologySummary.getDefaultInstance(),
                    ExcerptCipher::new),
            nowNanos);
    private long index;

    @Override
    public void send(int controller, ToController message) {
        sent.add(message);
    }

    @Override
    public void reconnect(int controller) {
        reconnected.add(controller);
    }

    @BeforeEach
    void lease() {
        for (int controller = 0; controller < 3; controller++) {
            leaf.connected(controller, 0, nowNanos);
        }
        claim(0, 5);
        leaf.received(0, message(5, 10).setKeys(PlayedLeader.KEYS).build(), nowNanos);
        leaf.received(0, message(5, 11).setResume(Resume.newBuilder()).build(), nowNanos);
        leaf.received(0, message(5, 12).setRules(RULES).build(), nowNanos);
        assertThat(tables).containsExactly(RULES);
    }

    @Test
    void anAcceptanceIsRecordedWithTheTimeOfItsDecision() {
        pass(20);
        leaf.received(0, frame(13, 1), nowNanos);
        assertThat(decidedNanos).last().isEqualTo(nowNanos);
    }

    /** Its machine was suspended while term 6 began, so its own clock has moved by only 20 ms. */
    @Test
    @ExpectedToFail(value = "nothing on the machine shows that time has passed", withExceptions = AssertionError.class)
    void aReceiverWhoseClockStoodStillFollowsNoDeposedLeader() {
        pass(20);
        leaf.received(0, frame(13, 1), nowNanos);
        boolean followedOnWaking = leaf.isLeased(nowNanos);
        claim(1, 6);

        assertThat(List.of(followedOnWaking, leaf.isLeased(nowNanos))).containsOnly(false);
    }

    @Test
    void theLeaseRunsFromWhenTheNonceWasSentHoweverLateItsEchoComes() {
        pass(159);
        leaf.received(0, frame(13, 1), nowNanos);
        assertThat(leaf.isLeased(nowNanos)).isTrue();

        pass(1);
        assertThat(tables).containsExactly(RULES, NONE);
    }

    @Test
    void aWokenReceiverIsUnleasedBeforeItsTimerRunsAndTakesNothingThatWaited() {
        FromController waiting = message(5, 13).setRules(RULES).build();
        nowNanos += MILLISECONDS.toNanos(3000);
        assertThat(leaf.isLeased(nowNanos)).isFalse();

        leaf.received(0, waiting, nowNanos);
        assertThat(tables).containsExactly(RULES, NONE);
    }

    @Test
    void refusesAnOlderEpoch() {
        leaf.received(0, message(5, 11).setRules(RULES).build(), nowNanos);

        assertThat(tables).containsExactly(RULES, NONE);
        assertThat(leaf.status().epochsRefused()).isEqualTo(1);
    }

    @Test
    void aNonceThatTheReceiverNeverSentRenewsNothing() {
        pass(100);
        leaf.received(0, frame(13, lastNonce().getNonce() + 1), nowNanos);
        pass(60);

        assertThat(tables).containsExactly(RULES, NONE);
    }

    @Test
    void rulesThatComeDuringALapseApplyOnlyOnceTheLeaseIsBack() {
        Rules next = Rules.newBuilder().addRules(Rule.newBuilder().setLabel(2)).build();
        pass(300);
        leaf.received(0, message(5, 13).setRules(next).build(), nowNanos);
        leaf.received(0, frame(14, 1), nowNanos);
        assertThat(tables).containsExactly(RULES, NONE);

        leaf.received(0, frame(15, lastNonce().getNonce()), nowNanos);

        assertThat(tables).containsExactly(RULES, NONE, next);
        assertThat(sent).filteredOn(ToController::hasJoin).hasSize(1);
    }

    /** Its timer may be a whole period away, and would then end the lease late. */
    @Test
    void aLeaseThatHasLessThanAPeriodLeftIsNotRestored() {
        pass(200);
        long nonce = lastNonce().getNonce() + 1;
        while (lastNonce().getNonce() < nonce) {
            pass(1);
        }
        pass(111);

        leaf.received(0, frame(13, nonce), nowNanos);

        assertThat(tables).containsExactly(RULES, NONE);
    }

    @Test
    void aFrameWithAnyBitChangedRenewsNothing() {
        pass(200);
        FeedFrame sound = frame(13, lastNonce().getNonce()).getFrame();
        byte[] bytes = sound.getStamp().concat(sound.getExcerpt()).toByteArray();

        for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
            byte[] changed = bytes.clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            ByteString both = ByteString.copyFrom(changed);
            FeedFrame.Builder forged = FeedFrame.newBuilder()
                    .setStamp(both.substring(0, Seal.SEALED_BYTES))
                    .setExcerpt(both.substring(Seal.SEALED_BYTES));
            leaf.received(0, FromController.newBuilder().setFrame(forged).build(), nowNanos);
        }

        assertThat(leaf.isLeased(nowNanos)).isFalse();
        assertThat(leaf.status().epochsRefused()).isEqualTo((long) Byte.SIZE * bytes.length);
    }

    @Test
    void dropsARepeatAndEndsTheSessionAtAGap() {
        FromController rules = message(5, 13).setRules(RULES).build();
        leaf.received(0, rules, nowNanos);
        leaf.received(0, rules, nowNanos);
        assertThat(leaf.isLeased(nowNanos)).isTrue();

        index++;
        leaf.received(0, message(5, 15).build(), nowNanos);
        assertThat(leaf.isLeased(nowNanos)).isFalse();
    }

    @Test
    void leavesForANewerLeaderAtOnceAndNeverGoesBack() {
        FromController fromTheDeposed = message(5, 13).setRules(RULES).build();
        claim(1, 6);
        assertThat(leaf.status().controller()).isEqualTo(1);
        index = 0;
        leaf.received(1, message(6, 1).setKeys(PlayedLeader.KEYS).build(), nowNanos);

        leaf.received(0, fromTheDeposed, nowNanos);
        leaf.disconnected(1, nowNanos);
        claim(0, 5);
        pass(500);

        assertThat(tables).containsExactly(RULES, NONE);
        assertThat(leaf.status().controller()).isEqualTo(-1);
    }

    @Test
    void replacesConnectionsThatStopAnswering() {
        pass(2100);

        assertThat(reconnected).containsExactlyInAnyOrder(1, 2);
    }

    /** After a short cut, TCP may hold back all that the receiver sends for 1.6 s, while the other direction works. */
    @Test
    void newsOfAnElectionIsNoAnswer() {
        claim(1, 0);
        claim(2, 0);
        pass(2500);
        claim(1, 6);
        claim(2, 0);
        pass(600);

        assertThat(reconnected).contains(1).doesNotContain(2);
    }

    private void claim(int controller, long term) {
        Standing.Builder standing = Standing.newBuilder().setLeadingTerm(term);
        leaf.received(
                controller, FromController.newBuilder().setStanding(standing).build(), nowNanos);
    }

    private FromController.Builder message(long term, long sequence) {
        return FromController.newBuilder()
                .setSession(lastNonce().getSession())
                .setIndex(index++)
                .setTerm(term)
                .setSequence(sequence);
    }

    private FromController frame(long sequence, long nonce) {
        return PlayedLeader.frame(5, sequence, new Stamp(nonce, (int) index, 0));
    }

    private ToController lastNonce() {
        return sent.stream()
                .filter(ToController::hasNonce)
                .reduce((first, second) -> second)
                .orElseThrow();
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            nowNanos += MILLISECONDS.toNanos(1);
            leaf.tick(nowNanos);
        }
    }
}
