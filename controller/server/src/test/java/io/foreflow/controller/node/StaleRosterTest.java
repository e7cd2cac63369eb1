package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.admits;
import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.controller.raft.Replica;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.StateMachine;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterQuestion;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Controllers whose roster is old: deposed, emptied, or still reading their log. */
class StaleRosterTest {
    /** The host is about to restart under another number, and will then have forgotten its epoch and its transfers. */
    @Test
    void aHostThatIsRenumberedFirstHasTheLossRecordedAndItsTermLeftBehind() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1).start("")) {
            cluster.join("b").leased().vanish();
            ControllerStatus before = cluster.leader();
            assertThat(before.ledgerWentBack()).isZero();
            cluster.stopController(0);
            Files.move(cluster.root.resolve("replica0"), cluster.root.resolve("lost"));
            cluster.start("").join("a");
            Host second = cluster.join("b");

            patiently().until(() -> second.restarts.get() > 0);

            assertThat(cluster.leader().term()).isGreaterThan(before.term());
            assertThat(cluster.leader().ledgerWentBack()).isPositive();
        }
    }

    /** A copy from a leader of 0.3.0 has no seal, and so cannot be given back. */
    @Test
    void aHostThatKeepsItsNumberRunsOnThoughAnotherIsForgottenAndItsNumberGoesToAnotherRack() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1).start("")) {
            Host before = cluster.join("a");
            cluster.join("forgotten").vanish();
            patiently().until(() -> before.files.topology().hosts().size() == 2);
            before.vanish();
            Path copy = cluster.copy(before, "unsealed").directory().resolve("roster");
            Files.write(
                    copy,
                    RosterAnswer.parseFrom(Files.readAllBytes(copy)).toBuilder()
                            .clearSeal()
                            .build()
                            .toByteArray());
            cluster.loseLog();
            Host first = cluster.join("unsealed", "token: token.pem, name: a");
            cluster.start("");

            patiently()
                    .failFast(() -> first.restarts.get() > 0)
                    .until(() -> first.topology.hosts().get(1).retired());
            cluster.join("c", "token: token.pem, name: c, rack: /other");
            patiently().failFast(() -> first.restarts.get() > 0).until(() -> first.topology.rackOf(1) == 1);

            assertThat(first.leased().restarts).hasValue(0);
        }
    }

    /** So it is for a leader that wakes from a pause, and has yet to learn of its successor and of a newer roster. */
    @Test
    void aLeaderThatNoQuorumConfirmsGivesNobodyItsRoster() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1)) {
            AtomicBoolean deposed = new AtomicBoolean();
            cluster.logs = (config, network, machine, onFailure) -> {
                ReplicatedLog log = Replica.start(config, network, machine, onFailure);
                return (ReplicatedLog) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ReplicatedLog.class},
                        (proxy, method, arguments) ->
                                deposed.get() && method.getName().equals("confirmLeadership")
                                        ? CompletableFuture.failedFuture(new IllegalStateException("deposed"))
                                        : method.invoke(log, arguments));
            };
            Host host = cluster.start("").join("a");
            assertThat(cluster.refusalOf(host.certificates(), RosterQuestion.newBuilder()))
                    .isEmpty();

            deposed.set(true);

            assertThat(cluster.refusalOf(host.certificates(), RosterQuestion.newBuilder()))
                    .contains("it does not lead");
        }
    }

    @Test
    void aLeaderAdmitsNoHostThatIsShutOutWhileItReadsItsLogNorAsItBegins() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1).start("")) {
            Host lost = cluster.join("lost");
            lost.vanish();
            cluster.order(Order.newBuilder().setShutOut("lost"));
            cluster.stopController(0);
            CompletableFuture<Void> mayRead = new CompletableFuture<>();
            cluster.logs = (config, network, machine, onFailure) -> Replica.start(
                    config,
                    network,
                    (StateMachine) Proxy.newProxyInstance(
                            getClass().getClassLoader(),
                            new Class<?>[] {StateMachine.class},
                            (proxy, method, arguments) -> {
                                mayRead.join();
                                return method.invoke(machine, arguments);
                            }),
                    onFailure);
            cluster.startController(0);
            Host back = cluster.join("lost");
            try {
                patiently()
                        .until(() -> cluster.controllers.get(0).status().role().equals("leader"));
                patiently()
                        .failFast(() -> admits(cluster.statuses.get(0), lost.files.tls()))
                        .during(Duration.ofSeconds(1))
                        .until(() -> true);
            } finally {
                mayRead.complete(null);
            }

            cluster.leader();
            patiently().until(() -> back.watch.refusal().isPresent());
            assertThat(back.sessions).hasValue(0);
        }
    }
}
