/** Has the JVM compile the code of a storm before a replica serves one. */
package io.foreflow.controller.warmup;
