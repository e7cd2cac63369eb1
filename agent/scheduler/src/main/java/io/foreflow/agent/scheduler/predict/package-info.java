/** Works out which host will fetch each block, and tells the controller. */
package io.foreflow.agent.scheduler.predict;
