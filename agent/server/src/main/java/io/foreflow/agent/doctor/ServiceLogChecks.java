package io.foreflow.agent.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.frameworks.FrameworkSettings;
import java.nio.file.Files;
import java.nio.file.Path;

/** Checks a host whose agent follows the shuffle service's log, in place of a hook. */
final class ServiceLogChecks {
    private static final String FIX = "give the service the logger of docs/no-jar.md, and restart it";

    private ServiceLogChecks() {}

    /** @param status what the running agent says, or a missing node */
    static void run(Path log, FrameworkSettings framework, JsonNode status, Findings findings) {
        if (framework.logs().isEmpty()) {
            findings.fail(
                    "without the executors' logs, nothing says whose files the service's log names",
                    "set 'framework.logs'");
        }
        long blocks = status.at("/service_log/blocks").asLong();
        if (!Files.isRegularFile(log)) {
            findings.fail("the service's log, " + log + ", is not there", FIX);
        } else if (blocks > 0) {
            findings.ok("the service's log has named " + blocks
                    + " block(s). The agent reads ahead, and holds, times and steers nothing");
        } else if (status.hasNonNull("service_log")) {
            findings.warn("the service's log has named no block yet", "run a job or, if one has fetched, " + FIX);
        }
    }
}
