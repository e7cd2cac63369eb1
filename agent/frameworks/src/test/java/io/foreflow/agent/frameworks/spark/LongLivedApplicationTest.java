package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.InlineLookups;
import io.foreflow.agent.frameworks.files.LimitsReached;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import io.foreflow.lab.fixtures.ListedOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A server that idles while others fill the adapter's tables. */
class LongLivedApplicationTest implements Observer {
    private static final Path DISK = Path.of("/disk");

    private final Deployment deployment = InlineLookups.over(DISK);
    private final ShuffleNames shuffles = new ShuffleNames();
    private final Applications applications = new Applications(shuffles, deployment.limits(), this);
    private final List<Store> stores = new ArrayList<>();
    private final Catalog catalog = new Catalog(deployment, Layout.HOST, executor -> {
        stores.add(new Store(executor, applications, shuffles, deployment.quota(), this));
        return stores.get(stores.size() - 1);
    });

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {}

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {}

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}

    @AfterEach
    void close() {
        deployment.close();
    }

    @Test
    void isRememberedHoweverManyApplicationsComeAndGo() {
        Store server = start("server");
        for (int small = 0; small < 3000; small++) {
            start("small-" + small).close();
        }
        assertThat(applications.reducersOf("server")).isSameAs(server.maps);
        assertThat(applications.reducersOf("small-0")).isNotSameAs(stores.get(1).maps);
    }

    @Test
    void isNotDisplacedByExecutorsThatHaveNoDirectoryHere() {
        Store server = start("server");
        for (int other = 0; other < 17_000; other++) {
            start("other-" + other, List.of());
        }
        assertThat(server.isClosed()).isFalse();
        assertThat(applications.reducersOf("other-0")).isNotSameAs(stores.get(1).maps);
    }

    @Test
    void isNamedWhenItsTasksGoUnpredictedForLackOfRoom() {
        start("server").maps.written(0, output(200));
        Store busy = start("busy");
        for (int shuffle = 0; shuffle < 110; shuffle++) {
            busy.maps.written(shuffle, output(10_000));
        }
        assertThat(deployment.limits().recent()).isEmpty();

        Reducers server = applications.reducersOf("server");
        server.logged(new TaskLine.RunsSql(), 0);
        server.logged(new TaskLine.Started(new TaskLine.StageId(1, 0), 0, 7), 0);
        server.logged(new TaskLine.NeedsShuffle(0, false), 0);
        assertThat(deployment.limits().recent()).containsExactly(new LimitsReached.Reached("server", "profiles"));
    }

    private Store start(String application) {
        return start(application, List.of(DISK.resolve("blockmgr-" + application)));
    }

    private Store start(String application, List<Path> directories) {
        catalog.listed(new Listing(
                new ExecutorId(application, "0"), directories, BlockPaths.DEFAULT_SUBDIRECTORIES, Optional.empty()));
        return stores.get(stores.size() - 1);
    }

    private static MapOutput output(int partitions) {
        return new ListedOutput(Shuffle.of("app", 0), 0, 0, partitions, partition -> 1);
    }
}
