/**
 * A replica's decisions, with no socket, file, thread or clock of its own. {@link
 * io.foreflow.consensus.raft.ReplicaLogic} is the way in, for the controller and for the simulation alike.
 */
package io.foreflow.consensus.raft;
