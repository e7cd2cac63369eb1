package io.foreflow.controller.jobs;

import com.google.protobuf.TextFormat;
import io.foreflow.controller.jobs.SourceFailure.Cause;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.regex.Pattern;

/** Reads a saved {@code /api/runs.txt} of any release. */
final class SavedRuns {
    /** A leader prints a later release's fields by number. Any other unknown field is still an error. */
    private static final Pattern NUMBERED = Pattern.compile("(?m)^( *)\\d+(:? \\{$(?s:.*?)^\\1\\}|: .*)");

    private static final Pattern FAILURE_REPORTED =
            Pattern.compile("(?m)^  " + JobRun.FAILURE_REPORTED_FIELD_NUMBER + ":");

    private static final Pattern ALSO_START =
            Pattern.compile("(?m)^  " + Forgetting.ALSO_START_MILLIS_FIELD_NUMBER + ":(?= \\d+$)");

    private SavedRuns() {}

    static RunLogChange parse(String text) throws SourceException {
        String named = FAILURE_REPORTED.matcher(text).replaceAll("  failure_reported:");
        named = ALSO_START.matcher(named).replaceAll("  also_start_millis:");
        try {
            return TextFormat.parse(NUMBERED.matcher(named).replaceAll(""), RunLogChange.class);
        } catch (TextFormat.ParseException e) {
            throw new SourceException(Cause.FORMAT, "it is not a saved /api/runs.txt (" + e.getMessage() + ")");
        }
    }
}
