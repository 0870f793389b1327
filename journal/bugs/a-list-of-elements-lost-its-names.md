# A list of elements lost its names

**Seen.** With `minimax_m3` and an array's schema, `<l><a>1</a><b>2</b></l>` came as `[1, 2]`. An independent check found it.

**Cause.** Any element within an array was an item, whatever its name.

**Fix.** An array's elements must all have one name, or the call is broken. That name need not be `item`, since it tells no item from another.

**Test.** `a_list_of_elements_loses_no_name_that_tells_its_items_apart`.
