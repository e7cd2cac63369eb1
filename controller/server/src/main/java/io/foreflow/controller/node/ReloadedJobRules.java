package io.foreflow.controller.node;

import io.foreflow.common.settings.FileWatch;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.JobRule;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * The job rules in the controller's settings file as it is now, since a job's id is seldom known before it runs. Asking
 * for them touches no file.
 */
final class ReloadedJobRules implements Supplier<List<JobRule>> {
    private final Path file;
    private final FileWatch watch;
    private volatile List<JobRule> rules;

    ReloadedJobRules(Path file, List<JobRule> first) {
        this.file = file;
        this.watch = new FileWatch(file, "job rules");
        this.rules = first;
    }

    /** Follows the file for as long as the process runs. */
    void start() {
        watch.start(this::read);
    }

    void look() {
        watch.look(this::read);
    }

    @Override
    public List<JobRule> get() {
        return rules;
    }

    private void read() {
        rules = SettingsFile.read(file, ControllerConfig.class)
                .value()
                .planner()
                .jobs();
    }
}
