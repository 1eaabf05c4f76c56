# The copy between two steps reran a collection subclass's add

**Found by** a model's independent test of the formats and the record copier. A list that kept a total in `add` had 500 instead of 250 in the next step.

**Cause.** The copier copied the subclass's fields, and then filled the copy through its overrides.

**Fix.** `ContainerFiller` calls the JDK superclass's methods. A subclass of `LinkedList` is not cloned, since that `clone` calls `add`. Copying the fields last was rejected: an override could still change or drop elements.

**Test.** `ObjectCopierTest.fillsCollectionSubclassWithoutItsOverrides`.

**Cost.** One method handle call per element of such a subclass; not measured.
