// A guest's memory, as the transfer and the index see it.
#pragma once

#include "guest/tracking/read_log.h"
#include "move/early_pages.h"
#include "transfer/page_sink.h"
#include "transfer/page_source.h"

namespace gangway::move {

// Where in its guest's memory a move begins. Similar guests have their shared pages in the same
// places, so moves that began at one place would wait for the same pages, and leave the uplink
// idle.
inline size_t first_chunk(uint64_t move, const guest::LocalGuest& local_guest) {
  return move % local_guest.chunks();
}

// A guest that is leaving. Its user holds its lock. The pages that are read to be sent go into the
// log, if there is one.
std::unique_ptr<transfer::PageSource> as_source(std::shared_ptr<guest::LocalGuest> local_guest,
                                                std::shared_ptr<guest::ReadLog> log = nullptr);

// A guest that runs here. It does not keep the guest alive.
std::shared_ptr<dedup::ResidentMemory> as_resident(
    const std::shared_ptr<guest::LocalGuest>& local_guest);

// A guest that is arriving. If its memory cannot be reached, writes are dropped and reads give
// zeros, so that the pages on their way still get into the vault and need not cross the core again.
class GuestSink : public transfer::PageSink {
 public:
  // It takes pages at once, and keeps them until attach().
  GuestSink(const proto::GuestDefinition& definition, size_t pages);
  explicit GuestSink(std::shared_ptr<guest::LocalGuest> local_guest);
  ~GuestSink() override;
  void keep_in(std::shared_ptr<const File> file) {
    early_->keep_in(std::move(file));
  }  // until then
  // Pages go to the guest from this call on. The task ends when the earlier ones are there too.
  Task<> attach(std::shared_ptr<guest::LocalGuest> local_guest);
  bool is_attached() const { return !early_ || early_->has_passed_on(); }

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  std::string_view tenant() const override { return tenant_; }
  const page::DigestTable& table() const override {
    return is_attached() ? guest_->table() : early_->table();
  }
  void write(std::span<const PageNumber> pages, Bytes bytes,
             std::span<const page::Hashes> hashes) override;
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override;

  // Any thread.
  bool has_failed() const override {
    return has_failed_ || (has_guest_ && !guest_->vmm().is_alive());
  }

 private:
  const std::string tenant_;
  const std::string isolated_tenant_;
  const std::shared_ptr<EarlyPages> early_;
  std::shared_ptr<guest::LocalGuest> guest_;
  std::atomic<bool> has_guest_ = guest_ != nullptr;  // other threads may read guest_ once it is set
  mutable std::atomic<bool> has_failed_ = false;
};

}  // namespace gangway::move
