/** The events of Nexmark's auction site, and the rows of each query's result. Times are milliseconds since 1970. */
@NullMarked
package io.keylane.examples.nexmark.model;

import org.jspecify.annotations.NullMarked;
