package io.foreflow.controller.server;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.JobRule;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job rules in the controller's settings file as it is now, since a job's id is seldom known before it runs.
 */
final class ReloadedJobRules implements Supplier<List<JobRule>> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadedJobRules.class);

    private final Path file;
    private List<JobRule> rules;
    private long modifiedMillis;

    ReloadedJobRules(Path file, List<JobRule> first) {
        this.file = file;
        this.rules = first;
    }

    @Override
    public synchronized List<JobRule> get() {
        long nowModifiedMillis = file.toFile().lastModified();
        if (nowModifiedMillis != modifiedMillis) {
            modifiedMillis = nowModifiedMillis;
            try {
                rules = SettingsFile.read(file, ControllerConfig.class)
                        .value()
                        .planner()
                        .jobs();
            } catch (BadInputException e) {
                LOG.warn("Keeping the earlier job rules: {}", e.getMessage());
            }
        }
        return rules;
    }
}
