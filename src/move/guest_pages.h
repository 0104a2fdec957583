// A guest's memory, as the transfer and the index see it.
#pragma once

#include "guest/copy.h"
#include "transfer/page_sink.h"
#include "transfer/page_source.h"

namespace gangway::move {

// Where in its guest's memory a move begins. Similar guests have their shared pages in the same
// places, so moves that began at one place would wait for the same pages, and leave the uplink
// idle.
inline size_t first_stretch(uint64_t move, const guest::Copy& copy) {
  return move % copy.stretches();
}

// A guest that is leaving. Its user holds the copy's lock.
std::unique_ptr<transfer::PageSource> as_source(std::shared_ptr<guest::Copy> copy);

// A guest that runs here. It does not keep the copy alive.
std::shared_ptr<dedup::ResidentMemory> as_resident(const std::shared_ptr<guest::Copy>& copy);

// A guest that is arriving.
class GuestSink : public transfer::PageSink {
 public:
  explicit GuestSink(std::shared_ptr<guest::Copy> copy) : copy_(std::move(copy)) {}

  std::string_view isolated_tenant() const override { return copy_->isolated_tenant(); }
  const page::Table& table() const override { return copy_->table(); }
  void write(std::span<const PageNumber> pages, Bytes bytes,
             std::span<const page::Hashes> hashes) override;
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override;

 private:
  const std::shared_ptr<guest::Copy> copy_;
};

}  // namespace gangway::move
