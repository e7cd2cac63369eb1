/** The controller's process: its command, its settings, its status, and the wiring of its parts. */
package io.foreflow.controller.node;
