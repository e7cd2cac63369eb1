package io.foreflow.lab.emulator.switches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.lab.emulator.admin.Conditions.Link;
import io.foreflow.lab.emulator.admin.Reading;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class PortTest implements Port.Sink {
    private static final long MILLI = 1_000_000;
    private static final int RATE = 1_000_000;
    private static final int BUFFER = 4_000_000;

    private final long[] sentByFlow = new long[4];
    private final Port port = new Port(Reading.Kind.UPLINK, "port", RATE, BUFFER, this, 0);
    private boolean ready = true;
    private long nowNanos;

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public void accept(ByteBuf packet, long atNanos) {
        sentByFlow[Packet.flow(packet)] += packet.readableBytes();
    }

    @Test
    void sharesBytesEquallyWhateverThePacketSizes() {
        offer(0, 0, 100, 1_000_000);
        offer(1, 0, 5000, 1_000_000);
        run(1000, 1);
        assertThat(sentByFlow[0]).isCloseTo(RATE / 2, withinPercentage(2));
        assertThat(sentByFlow[1]).isCloseTo(RATE / 2, withinPercentage(2));
    }

    @Test
    void givesWhatASlowFlowLeavesToTheOthers() {
        offer(0, 0, 1000, 1_000_000);
        offer(1, 0, 1000, 1_000_000);
        for (int i = 0; i < 100; i++) {
            offer(2, 0, 1000, 1000);
            run(10, 1);
        }
        assertThat(sentByFlow[2]).isEqualTo(100_000);
        assertThat(sentByFlow[0]).isCloseTo(450_000, withinPercentage(1));
    }

    @Test
    void aFlowGainsNothingByKeepingOnePacketInFlight() {
        offer(0, 0, 1000, 1_000_000);
        long offered = 0;
        for (int i = 0; i < 1000; i++) {
            if (sentByFlow[1] == offered) {
                offer(1, 0, 10_000, 10_000);
                offered += 10_000;
            }
            run(1, 1);
        }
        assertThat(sentByFlow[1]).isCloseTo(RATE / 2, withinPercentage(3));
    }

    @Test
    void aHigherClassTakesEverything() {
        offer(0, 7, 1000, 1_000_000);
        offer(1, 6, 1000, 500_000);
        run(500, 1);
        assertThat(sentByFlow).containsExactly(1000, 500_000, 0, 0);
    }

    @Test
    void backgroundGoesFirstAndShowsInTheCounter() {
        port.setCondition(new Link(0.8, 0.7), nowNanos);
        offer(0, 0, 1000, 1_000_000);
        run(1000, 1);
        assertThat(sentByFlow[0]).isCloseTo(100_000, withinPercentage(2));
        assertThat(port.countBytes(nowNanos)).isCloseTo(800_000, withinPercentage(1));
    }

    @Test
    void aRequestDoesNotWaitForOtherFlowsBlocksButDoesForItsOwn() {
        offer(0, 0, 10_000, 100_000);
        offer(1, 0, 100, 100);
        offer(0, 0, 100, 100);
        assertThat(sentByFlow).containsExactly(10_000, 100, 0, 0);
    }

    @Test
    void requestsAreChargedAndAFloodOfThemTakesOnlyItsShare() {
        offer(0, 0, 1000, 1_000_000);
        for (int i = 0; i < 1000; i++) {
            offer(1, 0, 100, 1000);
            run(1, 1);
        }
        assertThat(sentByFlow[0] + sentByFlow[1]).isCloseTo(RATE, withinPercentage(1));
        assertThat(sentByFlow[1]).isCloseTo(RATE / 2, withinPercentage(3));
    }

    @Test
    void idleTimeEarnsNoBurst() {
        run(1000, 1);
        offer(0, 0, 1000, 100_000);
        assertThat(sentByFlow[0]).isEqualTo(1000);
    }

    @Test
    void catchesUpAfterALateTimerAndOwnsUpToWhatItCannot() {
        offer(0, 0, 1000, 3_000_000);
        run(1000, 50);
        assertThat(sentByFlow[0]).isCloseTo(RATE, withinPercentage(1));
        assertThat(port.takeUsage().lostSeconds()).isZero();

        run(1000, 500);
        Reading.Usage usage = port.takeUsage();
        assertThat(usage.backloggedSeconds()).isEqualTo(1);
        assertThat(usage.lostSeconds()).isCloseTo(1 - usage.loadSeconds(), within(0.01));
        assertThat(usage.lostSeconds()).isGreaterThan(0.7);
    }

    @Test
    void overflowDropsFromTheLongestFlowOfTheLowestClass() {
        ready = false;
        offer(1, 5, 1000, 10_000);
        offer(0, 5, 1000, BUFFER);
        offer(2, 0, 1000, 20_000);
        assertThat(port.queuedBytes()).isEqualTo(BUFFER);
        assertThat(port.droppedPackets()).isEqualTo(30);

        ready = true;
        run(5000, 1);
        assertThat(sentByFlow).containsExactly(BUFFER - 30_000, 10_000, 20_000, 0);
    }

    private void offer(int flow, int priority, int packetBytes, int totalBytes) {
        for (int i = 0; i < totalBytes / packetBytes; i++) {
            port.offer(Packets.inClass(flow, priority, packetBytes), nowNanos);
        }
    }

    private void run(int millis, int stepMillis) {
        for (int i = 0; i < millis / stepMillis; i++) {
            nowNanos += stepMillis * MILLI;
            port.advance(nowNanos);
        }
    }
}
