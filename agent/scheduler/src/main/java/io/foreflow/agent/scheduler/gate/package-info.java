/** Decides which fetch has each disk next, and when the disk can take it. */
package io.foreflow.agent.scheduler.gate;
