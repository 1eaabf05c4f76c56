/** Finds the orders that are not paid in time. */
@NullMarked
package com.example.orders;

import org.jspecify.annotations.NullMarked;
