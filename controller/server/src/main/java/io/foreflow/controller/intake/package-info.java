/** Checks and bounds what nodes send, before it can reach the log or the planner. */
package io.foreflow.controller.intake;
