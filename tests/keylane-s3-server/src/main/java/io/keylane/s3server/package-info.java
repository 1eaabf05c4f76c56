/** An S3 server for tests and benchmarks. */
@NullMarked
package io.keylane.s3server;

import org.jspecify.annotations.NullMarked;
