"""Turns a copy of the sources into a release that differs from this one, as the next might.

Three messages gain a field, there is a new kind of message, and seals have a new format.
"""

from pathlib import Path


def change(path, old, new):
    text = Path(path).read_text()
    assert old in text, f"{path} no longer has {old!r}"
    Path(path).write_text(text.replace(old, new, 1))


def add_field(path, struct):
    before, after = Path(path).read_text().split(f"struct {struct} {{\n")
    fields, rest = after.split("  TENURE_FIELDS(", 1)
    names, rest = rest.split(")", 1)
    fields += f'  std::string novelty = "new";\n  TENURE_FIELDS({names}, novelty)'
    Path(path).write_text(f"{before}struct {struct} {{\n{fields}{rest}")


add_field("src/pod/liveness/beat.h", "Beat")
add_field("src/pod/core/messages.h", "Signal")
add_field("src/pod/core/messages.h", "Query")
change(
    "src/pod/delivery/batcher.cc",
    "void Batcher::send(const Path& path, ByteView item) {",
    "void Batcher::send(const Path& path, ByteView item) {\n"
    '  outgoing_[path].append("\\x7f\\x03new");',
)

change("src/pod/record_format.h", "kNewestFormat = 2", "kNewestFormat = 3")
change(
    "src/pod/leading/request_queue_records.cc",
    "  append(std::move(seal));",
    "  seal.novelty.is_there = context_.layout.map().format >= 3;\n" "  append(std::move(seal));",
)
change(
    "src/ownership/table.h",
    "struct Seal {",
    """struct Novelty { bool is_there = false; };
}
template <> struct tenure::Codec<tenure::ownership::Novelty> {
  static void put(Bytes& out, ownership::Novelty it) { if (it.is_there) out += "format 3"; }
  static void get(Reader& in, ownership::Novelty& it) { it.is_there = in.take(8) == "format 3"; }
};
namespace tenure::ownership {
struct Seal {""",
)
change(
    "src/ownership/table.h",
    "  TENURE_FIELDS(epoch, changes, incarnations, untagged, new_runs)",
    "  Novelty novelty;\n  TENURE_FIELDS(epoch, changes, incarnations, untagged, new_runs, novelty)",
)
