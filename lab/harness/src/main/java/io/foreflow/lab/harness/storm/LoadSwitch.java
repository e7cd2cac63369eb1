package io.foreflow.lab.harness.storm;

import io.foreflow.lab.emulator.switches.RuleTable;
import io.foreflow.protocol.SwitchClient;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A switch's control endpoint and rule table, with every port up and no packets. Its event loop owns it. */
record LoadSwitch(SwitchClient client, RuleTable table) {
    private static final long COUNTERS_MILLIS = 250;

    void reportCounters(EventLoop loop, int ports) {
        List<PortCounters> idle =
                Collections.nCopies(ports, PortCounters.newBuilder().setUp(true).build());
        Runnable report = () -> client.report(Counters.newBuilder()
                .setSampledNanos(System.nanoTime())
                .addAllPorts(idle)
                .setRulesInstalled(table.size())
                .build());
        loop.scheduleWithFixedDelay(report, COUNTERS_MILLIS, COUNTERS_MILLIS, TimeUnit.MILLISECONDS);
    }
}
