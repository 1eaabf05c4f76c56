/** Object storage through the AWS SDK. */
@NullMarked
package io.keylane.s3;

import org.jspecify.annotations.NullMarked;
