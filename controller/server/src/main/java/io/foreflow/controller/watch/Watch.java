package io.foreflow.controller.watch;

import io.foreflow.common.model.Topology;
import io.foreflow.common.status.Page;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.PlanView;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The live page and the plan's JSON routes. It samples the plan once a second and answers from the sample, so that no
 * number of readers costs the planner more.
 */
public final class Watch implements AutoCloseable {
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watch", true));
    private final Supplier<CompletableFuture<Optional<PlanView>>> sampler;
    private final Stories stories = new Stories();
    private Optional<PlanView> latest = Optional.empty();
    private long sampledNanos = System.nanoTime();

    /** The sampler answers with nothing on a replica that does not lead. */
    public Watch(StatusServer status, Topology topology, Supplier<CompletableFuture<Optional<PlanView>>> sampler) {
        this.sampler = sampler;
        Map<String, Object> cluster = Map.of(
                "hosts", topology.hosts().stream().map(Topology.Host::name).toList(),
                "rack_of", topology.hosts().stream().map(Topology.Host::rack).toList(),
                "switches", topology.countRacks() + topology.spines(),
                "rule_capacity", topology.ruleCapacity());
        Reply page = new Reply(Reply.OK, "text/html", Page.render(Watch.class, "live.js", cluster));
        status.get("/", thread, query -> page)
                .json("/api/plan", thread, () -> latest.map(Object.class::cast).orElse(Map.of()))
                .get(
                        "/api/shuffles",
                        thread,
                        query -> latest.isEmpty()
                                ? Reply.text(503, "this replica does not lead")
                                : Reply.json(stories.matching(query.getOrDefault("name", ""))));
        thread.execute(this::sample);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void sample() {
        sampler.get()
                .thenAcceptAsync(this::take, thread)
                .whenComplete((taken, failure) -> thread.schedule(this::sample, 1, TimeUnit.SECONDS));
    }

    private void take(Optional<PlanView> view) {
        long nowNanos = System.nanoTime();
        double elapsedS = (double) (nowNanos - sampledNanos) / 1e9;
        sampledNanos = nowNanos;
        latest = view;
        view.ifPresentOrElse(present -> stories.add(present, elapsedS), stories::clear);
    }
}
