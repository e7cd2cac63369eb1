package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.admits;
import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.tls.Token;
import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.wire.roster.Bar;
import io.foreflow.wire.roster.Charter;
import io.foreflow.wire.roster.Order;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers lose their whole log. */
class LostRosterTest {
    @AutoClose
    private final JoinedCluster cluster = new JoinedCluster(1).start("");

    LostRosterTest() throws Exception {}

    @Test
    void aHostThatHasRestartedMeanwhileShowsTheLossAndGivesBackTheShutOuts() throws Exception {
        Host witness = cluster.join("witness");
        Host lost = cluster.join("lost");
        lost.vanish();
        long voiding =
                cluster.order(Order.newBuilder().setShutOut("lost")).charter().getVoiding();
        patiently().until(() -> Token.voidingsOutlasted(witness.certificates().own()) == voiding);
        witness.vanish();
        cluster.loseLog();
        cluster.start("");

        Host again = cluster.join("witness").leased();

        patiently().until(() -> cluster.leader().ledgerWentBack() > 0);
        patiently()
                .until(
                        () -> cluster.refusalOf(lost.certificates(), cluster.claim("lost", "lost")),
                        text -> text.contains("lost is shut out"));
        patiently()
                .until(
                        () -> cluster.refusalOf(Token.read(cluster.root.resolve("token.pem")), cluster.claim("b", "b")),
                        text -> text.contains("void"));
        assertThat(again.admits(lost.files.tls())).isFalse();
    }

    @Test
    void nobodyAdmitsANumberThatTheRosterLacks() throws Exception {
        Host first = cluster.join("a");
        Host forgotten = cluster.join("b");
        forgotten.vanish();
        cluster.loseLog();
        cluster.start("");

        patiently().until(() -> admits(cluster.statuses.get(0), first.files.tls()));
        assertThat(admits(cluster.statuses.get(0), forgotten.files.tls())).isFalse();
    }

    @Test
    void aTokenAloneShowsNoLossAndNoUnsealedShutOutIsTaken() throws Exception {
        Charter altered = cluster.roster().charter().toBuilder()
                .addBars(Bar.newBuilder().setName("b"))
                .build();

        assertThat(cluster.refusalOf(
                        Token.read(cluster.root.resolve("token.pem")),
                        cluster.claim("a", "a").setLostTerm(5).setLostCharter(altered)))
                .isEmpty();

        assertThat(cluster.leader().ledgerWentBack()).isZero();
        assertThat(cluster.roster().standingBars()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "only the hosts still know of the shut-out", withExceptions = AssertionError.class)
    void aShutOutKeyIsRefusedBeforeAnyHostThatHadHeardOfItAsks() throws Exception {
        Host lost = cluster.join("lost");
        lost.vanish();
        cluster.order(Order.newBuilder().setShutOut("lost"));
        cluster.loseLog();
        cluster.start("");

        String refusal = patiently()
                .until(
                        () -> cluster.refusalOf(lost.certificates(), cluster.claim("lost", "lost")),
                        text -> text.isEmpty() || text.contains("shut out"));

        assertThat(refusal).contains("shut out");
    }

    @Test
    @ExpectedToFail(value = "an agent takes another number only by a restart", withExceptions = AssertionError.class)
    void aForgottenHostThatIsRenumberedRunsOnAndSoKeepsItsTransfers() throws Exception {
        cluster.join("a").vanish();
        Host second = cluster.join("b").leased();
        cluster.loseLog();
        cluster.start("");

        patiently()
                .until(() -> second.restarts.get() > 0
                        || second.topology.hosts().get(0).name().equals("b"));

        assertThat(second.restarts).hasValue(0);
    }
}
