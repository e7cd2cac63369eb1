/** An agent's or a switch's end of a session, with no socket, thread or clock of its own. */
package io.foreflow.protocol.receiver;
