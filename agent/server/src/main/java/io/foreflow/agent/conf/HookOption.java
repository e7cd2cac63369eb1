package io.foreflow.agent.conf;

import java.util.regex.Pattern;

/** Finds the option that loads the hook, among a JVM's options as a site has written them. */
public final class HookOption {
    /** Its groups are the jar and, if one is given, the directory. */
    public static final Pattern PATTERN = Pattern.compile("-javaagent:(\\S*foreflow-hook[^\\s/=]*\\.jar)(?:=(\\S*))?");

    /** A script may ask the command for the option each time that it runs. */
    private static final Pattern COMMAND = Pattern.compile("foreflow['\"]? hook\\b");

    private HookOption() {}

    public static boolean isIn(String options) {
        return PATTERN.matcher(options).find() || COMMAND.matcher(options).find();
    }
}
