package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
    @Test
    void aDiskWhoseThreadsAllHangStopsNoWorkOnAnother(@TempDir Path root) throws Exception {
        ExecutorService loop = Executors.newSingleThreadExecutor();
        CompletableFuture<Integer> never = new CompletableFuture<>();
        List<String> heard = new CopyOnWriteArrayList<>();
        Deployment deployment =
                Deployment.offLoop(List.of(root.resolve("hung"), root.resolve("sound")), List.of(), loop, new Quota());
        loop.submit(() -> {
                    for (Volume disk : deployment.disks()) {
                        disk.watcher().execute(() -> heard.add("watched " + (disk.number() == 0 ? never.join() : 1)));
                    }
                    for (int request = 0; request < 50; request++) {
                        Deployment.lookUp(
                                deployment.disks(),
                                disk -> disk.number() == 0 ? never.join() : 1,
                                (disk, found) -> heard.add("found " + found),
                                () -> heard.add("done"));
                    }
                })
                .get();
        await().until(() -> heard.size() == 101);
        assertThat(heard).containsOnly("watched 1", "found 1", "done");
        loop.submit(deployment::close).get();
        never.complete(0);
        loop.shutdown();
    }
}
