package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookmarkTest {
    @TempDir
    Path state;

    private Optional<Certificates> certificates = Optional.empty();
    private int hosts;
    private boolean isLone;

    @Test
    void aPositionCountsOnlyInTheClusterThatToldIt(@TempDir Path trial, @TempDir Path site) throws IOException {
        enter(Authority.in(trial));
        start().save(70);

        Bookmark running = start();
        assertThat(running.isOfThisCluster()).isTrue();
        enter(Authority.in(site));
        running.save(70);
        assertThat(running.isOfThisCluster()).isFalse();
        assertThat(start().isOfThisCluster()).isFalse();

        running.save(5);
        assertThat(start().isOfThisCluster()).isTrue();
        assertThat(start().position()).isEqualTo(5);
    }

    @Test
    void aPositionOutlastsAChangeOfTheAuthority(@TempDir Path site) throws IOException {
        enter(Authority.in(site));
        start().save(70);

        Authority.existing(site).replace();
        enter(Authority.existing(site));
        start().save(70);
        Authority.existing(site).renew(new NodeId(NodeId.Role.AGENT, 0), List.of());
        Authority.existing(site).dropEarlier();
        enter(Authority.existing(site));

        assertThat(start().isOfThisCluster()).isTrue();
        assertThat(start().position()).isEqualTo(70);
    }

    @Test
    void withNoTlsALoneControllersPositionIsNotShownToSeveral() {
        isLone = true;
        start().save(70);
        assertThat(start().isOfThisCluster()).isTrue();

        isLone = false;
        assertThat(start().isOfThisCluster()).isFalse();
    }

    private void enter(Authority authority) throws IOException {
        certificates = Optional.of(Certificates.read(authority.issue(new NodeId(NodeId.Role.AGENT, hosts++))));
    }

    private Bookmark start() {
        return new Bookmark(new StateDirectory(state), Runnable::run, "", isLone, () -> certificates);
    }
}
