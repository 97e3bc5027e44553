# Adding a rack moved whole groups into it

**Showed.** Five servers of one rack joined eight in eight racks. Three groups moved there by themselves, and the loss of that rack stopped them.

**Found by** a separate review of the core.

**Cause.** A group's goal was chosen by load alone.

**Fix.** Racks come before load. No group moves for load to a cell where more pairs of its members would share a rack, and a removal sends groups to the cells that spread them best.

**Cost.** A cell of too few racks gets no groups, though its servers hold shards. A removal may load cells unevenly.

**Test.** `CellsOfFewRacks.*`.

**Since mended.** A group that began in such a cell now [leaves it by itself](../zones.md), for a cell with room, with no operator's word.
