/** Judges whether a replica is fit to lead, and who should lead in its place. */
package io.foreflow.controller.health;
