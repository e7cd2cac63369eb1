package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.watch.Story;
import io.foreflow.controller.watch.Watch;
import io.foreflow.lab.harness.launch.Ports;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Observation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagesIT {
    private static final String NAME = "</script><img src=x>été";
    private static final String NAME_AS_TEXT = "&lt;/script&gt;&lt;img src=x&gt;été";

    @AutoClose
    private final Ports freePorts = new Ports();

    @TempDir
    Path directory;

    @Test
    void theReportShowsPoliciesSideBySide() throws Exception {
        Path night = Files.writeString(directory.resolve("night.yaml"), """
                cluster: {racks: 2, hosts_per_rack: 2}
                jobs: [{name: "%s", maps: 8, reducers: 4, shuffle: 1GB}]
                """.formatted(NAME));
        String[] simulate = {"simulate", night.toString(), "--policy", "local,foreflow", "--out", directory.toString()};
        assertThat(Main.commandLine(simulate).execute(simulate)).isZero();

        assertThat(Browser.render(directory.resolve("report.html").toUri().toString(), directory))
                .contains(
                        "<h3>local</h3><canvas",
                        "<h3>foreflow</h3><canvas",
                        "<h2>Lead time</h2>",
                        "<td>10 to 100 ms</td>",
                        "<td>bytes_verified</td><td>1 GB</td>",
                        NAME_AS_TEXT)
                .doesNotContain("<img", "NaN", "undefined");
    }

    @Test
    void theLivePageAndExplainShowAFullSizeCluster() throws Exception {
        Topology topology = Topology.uniform(60, 40, 4, Rate.parse("10Gbit/s"), Rate.parse("33Gbit/s"), 4000);
        Optional<PlanView> view = Optional.of(planWithOneFullDisk(topology));
        Address address = Address.loopback(freePorts.next());
        Map<String, Object> status =
                Map.of("id", 1, "leader", 1, "term", 3, "agents_leased", 2398, "switches_leased", 64);
        try (StatusServer server = new StatusServer().json("/api/status", Runnable::run, () -> status);
                Watch watch = new Watch(server, topology, () -> CompletableFuture.completedFuture(view));
                StatusClient client = new StatusClient(Network.PLAIN)) {
            server.listen(Optional.of(address), Network.PLAIN, Optional.empty());
            String json = await().until(
                            () -> client.get(address, "/api/shuffles?name=img")
                                    .join()
                                    .body(),
                            body -> body.startsWith("[{"));
            List<Story> stories = Json.MAPPER.readValue(json, new TypeReference<>() {});

            assertThat(stories)
                    .singleElement()
                    .extracting(ExplainCommand::tell)
                    .asString()
                    .contains(NAME, "the disk h7/disk1", "served it");
            assertThat(Browser.render("http://" + address, directory))
                    .contains(
                            "controller1",
                            "not connected: h2398, h2399<",
                            "<b class=\"bad\">2</b>",
                            "<td>h7/disk1</td>",
                            "disk h7/disk1",
                            NAME_AS_TEXT)
                    .doesNotContain("<img", "NaN", "undefined");
        }
    }

    private static PlanView planWithOneFullDisk(Topology topology) {
        Planner planner = new ClusterPlanner(PlannerSettings.DEFAULT, topology);
        for (int host = 0; host < topology.hosts().size(); host++) {
            Shuffle shuffle = Shuffle.of(host == 7 ? NAME : "app" + host % 20, 0);
            Demand.Builder demand = Demand.newBuilder()
                    .setShuffle(shuffle.key())
                    .setName(shuffle.name())
                    .addAllBytesByDisk(List.of(0L, host == 7 ? 9_000_000_000L : 1_000_000L));
            if (host < 2398) {
                planner.joined(new NodeId(NodeId.Role.AGENT, host), 0);
            }
            planner.observed(host, Observation.newBuilder().addDemands(demand).build(), 0);
        }
        return planner.view(0);
    }
}
