package io.foreflow.controller.jobs;

import io.foreflow.controller.planner.jobs.Nights;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Job sources that need no credentials. */
final class Sources {
    private static final List<String> TAGS = List.of("dag_id", "task_id");

    private Sources() {}

    static JobSource at(String url) {
        return new JobSource(url, new SourceReader(Optional.empty(), Optional.empty()), TAGS);
    }

    static Supplier<JobSetup> settings(List<String> urls) {
        return () -> new JobSetup(
                new JobSettings(
                        List.copyOf(urls), Nights.DAYS, Optional.empty(), TAGS, Optional.empty(), Optional.empty()),
                List.of(),
                Optional.empty());
    }
}
