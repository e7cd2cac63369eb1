/** Transfers in bulk: how agents and controllers hold them, and how they are packed for the wire. */
package io.foreflow.protocol.transfers;
