package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.frameworks.files.LimitsReached;
import io.foreflow.common.plan.Observer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Each application's {@link Reducers}. One that has an executor's {@link Store} is kept however long it is idle, and of
 * the rest only those that were last heard of. The event loop owns it.
 */
final class Applications {
    private static final int WITHOUT_STORES_MAX = 256;

    private final Map<String, Application> withStores = new HashMap<>();
    private final Map<String, Application> withoutStores = new Recent<>(WITHOUT_STORES_MAX);
    private final Profiles profiles = new Profiles();
    private final ShuffleNames shuffles;
    private final LimitsReached limits;
    private final Observer observer;

    Applications(ShuffleNames shuffles, LimitsReached limits, Observer observer) {
        this.shuffles = shuffles;
        this.limits = limits;
        this.observer = observer;
    }

    Reducers reducersOf(String name) {
        Application kept = withStores.get(name);
        return (kept != null ? kept : withoutStores.computeIfAbsent(name, Application::new)).reducers;
    }

    /** Keeps the application until {@link #release} has been called as often. */
    Reducers retain(String name) {
        Application application = withStores.computeIfAbsent(
                name, key -> Optional.ofNullable(withoutStores.remove(key)).orElseGet(() -> new Application(key)));
        application.stores++;
        return application.reducers;
    }

    void release(String name) {
        Application application = Objects.requireNonNull(withStores.get(name));
        if (--application.stores == 0) {
            profiles.dropAllOf(application.reducers);
            withStores.remove(name);
            withoutStores.put(name, application);
        }
    }

    /** Tells the observer of one application's reducers. */
    private final class Application implements Reducers.Sink {
        final String name;
        final Reducers reducers = new Reducers(profiles, this);
        int stores;

        Application(String name) {
            this.name = name;
        }

        @Override
        public void readAgain(int shuffle, long nowNanos) {
            observer.shuffleReadAgain(shuffles.of(name, shuffle), nowNanos);
        }

        @Override
        public void started(int shuffle, int firstPartition, int endPartition, long nowNanos) {
            observer.reducerSeen(shuffles.of(name, shuffle), firstPartition, endPartition, nowNanos);
        }

        @Override
        public void ended(int shuffle, int firstPartition, int endPartition, long nowNanos) {
            observer.reducerEnded(shuffles.of(name, shuffle), firstPartition, endPartition, nowNanos);
        }

        @Override
        public void lacksProfile() {
            limits.add(name, Limit.PROFILES);
        }
    }
}
