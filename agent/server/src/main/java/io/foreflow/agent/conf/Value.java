package io.foreflow.agent.conf;

/**
 * What a framework's file gives a key.
 *
 * @param where the file, with the line if it is known
 * @param doubt why the framework may see something else than the text, or empty
 */
record Value(String text, String where, String doubt) {}
