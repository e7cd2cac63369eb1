/** Bounds the work of one call, by cutting long walks into counted steps. */
package io.foreflow.agent.scheduler.budget;
