/** Random keyed programs, and a synchronous model that checks their execution. It shares no code with the engine. */
@NullMarked
package io.keylane.engine.model;

import org.jspecify.annotations.NullMarked;
