package io.foreflow.cli.setup;

import io.foreflow.cli.setup.Server.Variable;
import io.foreflow.hook.protocol.TaskHooks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The lines that {@code install} adds to a server's script. They are known again only whole, so no line of the site's is ever
 * cut. Releases up to 0.4.0 wrote the same lines without the two comments.
 */
final class HookBlock {
    static final String STEERING = "-D" + TaskHooks.PROPERTY + "=true";

    private static final String BEGIN = "# BEGIN Foreflow: install wrote these lines, and uninstall takes them out";
    private static final String BEGIN_OF_NEW_FILE =
            "# BEGIN Foreflow: install wrote this file, and uninstall deletes it";
    private static final String END = "# END Foreflow";

    private static final String NAME =
            "(?:SPARK_WORKER|SPARK_SHUFFLE|(?:YARN|HADOOP)_NODEMANAGER|(?:HDFS|HADOOP)_NAMENODE)_OPTS";
    private static final String JAR = "[\\w/.-]+/foreflow-hook\\.jar";
    private static final String STEERING_LINE = "export " + NAME + "=\"\\$\\{" + NAME + ":-} " + STEERING + "\"";
    private static final String LINE = String.join(
            "|",
            BEGIN,
            BEGIN_OF_NEW_FILE,
            END,
            STEERING_LINE,
            "if \\[ -r " + JAR + " ](?: && \\[ -n \"\\$\\{" + NAME + ":-}\" ])?; then export " + NAME + "=\"\\$\\{"
                    + NAME + ":-(?:-Dhadoop\\.security\\.logger=INFO,RFAS)?} -javaagent:" + JAR + "=[\\w/.-]+\"; fi",
            "if \\[ -n \"\\$\\{" + NAME + ":-}\" ]; then " + STEERING_LINE + "; fi");

    /** A run of them, with the line end that {@code install} puts first. An editor may since have changed the line ends. */
    private static final Pattern RUN =
            Pattern.compile("(?:(?:\\A|\\r?\\n){1,2}(?:" + LINE + ")(?=\\r?\\n|\\z))+(\\r?\\n)?");

    private final List<String> lines = new ArrayList<>();

    /** Java would refuse to start if the jar were missing, hence the test. Which variable is in force shows only at each start. */
    void addHook(Variable variable, Path jar, String option) {
        String guard = "if [ -r " + jar + " ]";
        lines.add(guard + "; then " + append(variable.name(), variable.byDefault(), option) + "; fi");
        variable.oldName()
                .ifPresent(
                        old -> lines.add(guard + " && " + isSet(old) + "; then " + append(old, "", option) + "; fi"));
    }

    void addSteering(Variable variable) {
        lines.add(append(variable.name(), "", STEERING));
        variable.oldName()
                .ifPresent(old -> lines.add("if " + isSet(old) + "; then " + append(old, "", STEERING) + "; fi"));
    }

    private static String append(String name, String byDefault, String option) {
        return "export " + name + "=\"${" + name + ":-" + byDefault + "} " + option + "\"";
    }

    private static String isSet(String name) {
        return "[ -n \"${" + name + ":-}\" ]";
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** @param isNewFile whether the script is there only for these lines */
    String appendTo(String script, boolean isNewFile) {
        return lines.isEmpty()
                ? script
                : String.join("\n", script, isNewFile ? BEGIN_OF_NEW_FILE : BEGIN, String.join("\n", lines), END, "");
    }

    /** Lines that the site has put before and after them stay apart. */
    static String removeFrom(String script) {
        return RUN.matcher(script).replaceAll(run -> {
            String text = run.group();
            String firstLineEnd = text.startsWith("\r") ? "\r\n" : "\n";
            boolean followsEmptyLine = text.matches("(?s)\\r?\\n\\r?\\n.*");
            if (followsEmptyLine || (run.start() > 0 && run.end() < script.length())) {
                return firstLineEnd;
            }
            return text.startsWith("\r") && !text.endsWith("\r\n") ? "\r" : "";
        });
    }

    static boolean isIn(String script) {
        return RUN.matcher(script).find();
    }

    static boolean steersIn(String script) {
        return RUN.matcher(script).results().anyMatch(run -> run.group().contains(STEERING));
    }

    static boolean madeFile(String script) {
        return script.contains(BEGIN_OF_NEW_FILE);
    }
}
