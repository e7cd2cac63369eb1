package io.foreflow.lab.harness.storm;

import io.foreflow.lab.emulator.switches.RuleTable;
import io.foreflow.protocol.client.SwitchClient;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.Rules;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A switch's control endpoint and rule table, with every port up and no packets. Its event loop owns it. */
final class LoadSwitch {
    private static final long COUNTERS_MILLIS = 250;

    final RuleTable table;
    final Outages outages = new Outages();
    final SwitchClient client;

    /** Of a leaf, those in its rack. */
    final List<LoadAgent> agents = new ArrayList<>();

    LoadSwitch(RuleTable table, Function<Consumer<Rules>, SwitchClient> connect) {
        this.table = table;
        this.client = connect.apply(this::install);
    }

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

    /** A leaf also needs its rules. */
    boolean isSettled() {
        return client.status().leased() && !outages.isOngoing();
    }

    private void install(Rules rules) {
        long nowNanos = System.nanoTime();
        boolean hadRules = table.size() > 0;
        table.install(rules);
        if (table.size() > 0) {
            outages.recovered(nowNanos);
            agents.forEach(agent -> agent.rulesInstalled(nowNanos));
        } else if (hadRules) {
            outages.lapsed(nowNanos);
        }
    }
}
