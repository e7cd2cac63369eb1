/**
 * A replica's decisions, with no socket, file, thread or clock of its own. {@link
 * io.foreflow.controller.raft.logic.ReplicaLogic} is the way in, for the controller and for the simulation alike.
 */
package io.foreflow.controller.raft.logic;
