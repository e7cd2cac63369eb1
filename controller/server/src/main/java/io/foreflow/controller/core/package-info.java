/** A replica's sessions, promises and planning, with no socket, thread or clock of its own. */
package io.foreflow.controller.core;
