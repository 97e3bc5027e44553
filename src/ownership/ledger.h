#pragma once

#include <functional>

#include "consensus/environment.h"
#include "ownership/table.h"

namespace tenure::ownership {

// A group's table as the state machine of its log. Its mark is the last settled epoch.
class Ledger : public consensus::Machine {
 public:
  // `horizon` gives the last epoch that anyone can have decided anything for.
  Ledger(uint32_t shards, std::function<Epoch()> horizon)
      : table_(shards), horizon_(std::move(horizon)) {}

  const Table& table() const { return table_; }

  bool restore(ByteView state) override { return table_.restore(state); }
  bool apply(ByteView bytes) override {
    const auto change = table_.parse(bytes);
    if (change) table_.apply(*change);
    return change.has_value();
  }
  uint64_t mark() const override { return table_.settled().value; }
  Bytes snapshot() const override { return table_.snapshot(); }
  void write_off() override { table_.write_off(horizon_()); }

 private:
  Table table_;
  std::function<Epoch()> horizon_;
};

}  // namespace tenure::ownership
