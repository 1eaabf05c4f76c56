# The copy between two steps changed values

**Found by** a model's independent test of the job API. An absolute read of a `ByteBuffer`, a lookup in a wrapped case-insensitive map and a `FloatBuffer` that another branch cleared were all wrong.

**Cause.** `ObjectCopier` copied only a buffer's remaining bytes, replaced each map view by a `LinkedHashMap`, and shared each JDK class that it did not list.

**Fix.** A buffer keeps its capacity, position, limit and mark. Views and the JDK's mutable data classes are copied field by field (`JdkFields`), which needs `sun.misc.Unsafe`: no public
method gives the map behind a view. Other JDK classes are cloned if they can be, and a DOM node is copied with its tree. The fields that a subclass adds to a JDK class are copied too.
An object that cannot change keeps its identity. A record whose constructor changes an immutable component each time that it runs is refused, because its fields cannot be set otherwise.

**Rejected.** Copying a buffer's backing array: the headers of a Kafka record can be slices of a much larger one. Refusing each unlisted JDK class: jobs pass patterns, paths and clients.

**Test.** `ObjectCopierTest`

**Cost.** A buffer costs its capacity instead of its remaining bytes. Not measured.
