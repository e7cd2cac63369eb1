package io.foreflow.agent.conf;

/**
 * What a framework's file gives a key.
 *
 * @param where the file, with the line if it is known
 * @param doubt why the framework may see something else than the text, or empty
 * @param certain the part of the text that no condition decides on, with its expansions as they were written
 */
record Value(String text, String where, String doubt, String certain) {
    Value(String text, String where, String doubt) {
        this(text, where, doubt, doubt.isEmpty() ? text : "");
    }
}
