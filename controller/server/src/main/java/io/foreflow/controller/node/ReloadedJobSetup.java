package io.foreflow.controller.node;

import io.foreflow.common.settings.FileWatch;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.jobs.JobSetup;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * The job rules and sources in the controller's settings file as it is now, since a job's id is seldom known before it runs. Asking
 * for them touches no file.
 */
final class ReloadedJobSetup implements Supplier<JobSetup> {
    private final Path file;
    private final FileWatch watch;
    private volatile ControllerConfig config;

    ReloadedJobSetup(Path file, ControllerConfig first) {
        this.file = file;
        this.watch = new FileWatch(file, "job rules");
        this.config = first;
    }

    /** Follows the file for as long as the process runs. */
    void start() {
        watch.start(this::read);
    }

    void look() {
        watch.look(this::read);
    }

    @Override
    public JobSetup get() {
        return of(config, watch.refusal());
    }

    static JobSetup of(ControllerConfig config, Optional<String> refusal) {
        return new JobSetup(config.jobs(), config.planner().jobs(), refusal);
    }

    private void read() {
        ControllerConfig next = SettingsFile.read(file, ControllerConfig.class).value();
        if (!next.equals(config)) {
            config = next;
            LoggerFactory.getLogger(ReloadedJobSetup.class)
                    .info("Took up the job rules and sources of {}. Its other settings need a restart", file);
        }
    }
}
