package io.foreflow.common.settings;

/** The type of a key that an earlier release had. A file may give it any value, so that its reader can say what to do instead. */
public record Ignored() {}
