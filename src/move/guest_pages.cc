#include "move/guest_pages.h"

namespace gangway::move {
namespace {

class GuestSource : public transfer::PageSource {
 public:
  GuestSource(std::shared_ptr<guest::LocalGuest> local_guest, std::shared_ptr<guest::ReadLog> log)
      : guest_(std::move(local_guest)), log_(std::move(log)) {}

  std::string_view tenant() const override { return guest_->definition().tenant(); }
  std::string_view isolated_tenant() const override { return guest_->isolated_tenant(); }
  const page::DigestTable& table() const override { return guest_->table(); }
  const page::PageSet& stale() const override { return guest_->stale(); }
  void mark_stale(std::span<const PageNumber> pages) override {
    for (const PageNumber page : pages) guest_->mark_stale(page);
  }
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages,
                                       Priority priority) override {
    return guest_->rehash(pages, compute(), priority);
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    guest_->memory().read(pages, into);
  }
  std::vector<bool> read_and_check(std::span<const PageNumber> pages,
                                   MutableBytes into) const override {
    const int quiet_stops = log_ ? log_->quiet_stops() : 0;
    std::vector<bool> matches = PageSource::read_and_check(pages, into);
    if (log_) log_->note(quiet_stops, pages, matches);
    return matches;
  }

 private:
  const std::shared_ptr<guest::LocalGuest> guest_;
  const std::shared_ptr<guest::ReadLog> log_;
};

class ResidentGuest : public dedup::ResidentMemory {
 public:
  explicit ResidentGuest(const std::shared_ptr<guest::LocalGuest>& local_guest)
      : guest_(local_guest),
        isolated_tenant_(local_guest->isolated_tenant()),
        memory_(local_guest->memory()) {}

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  Task<> visit_hashes(Visitor visit) override {
    const auto local_guest = guest_.lock();
    if (!local_guest || local_guest->is_leaving()) co_return;
    const Semaphore::Permit permit = co_await local_guest->lock();
    co_await visit(local_guest->table(), local_guest->stale());
  }
  std::shared_ptr<const void> pin() const override {
    const auto local_guest = guest_.lock();
    return local_guest && !local_guest->retired() ? local_guest : nullptr;
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    try {
      guest::read_resident(memory_, pages, into);
    } catch (const Error&) {
      std::ranges::fill(into.first(pages.size() * kPageSize), 0);  // its process has gone: a miss
    }
  }

 private:
  const std::weak_ptr<guest::LocalGuest> guest_;
  const std::string isolated_tenant_;
  const guest::Memory& memory_;
};

}  // namespace

std::unique_ptr<transfer::PageSource> as_source(std::shared_ptr<guest::LocalGuest> local_guest,
                                                std::shared_ptr<guest::ReadLog> log) {
  return std::make_unique<GuestSource>(std::move(local_guest), std::move(log));
}

std::shared_ptr<dedup::ResidentMemory> as_resident(
    const std::shared_ptr<guest::LocalGuest>& local_guest) {
  return std::make_shared<ResidentGuest>(local_guest);
}

GuestSink::GuestSink(const proto::GuestDefinition& definition, size_t pages)
    : tenant_(definition.tenant()),
      isolated_tenant_(guest::isolated_tenant_of(definition)),
      early_(std::make_shared<EarlyPages>(pages, isolated_tenant_)) {}

GuestSink::GuestSink(std::shared_ptr<guest::LocalGuest> local_guest)
    : tenant_(local_guest->definition().tenant()),
      isolated_tenant_(local_guest->isolated_tenant()),
      guest_(std::move(local_guest)) {}

GuestSink::~GuestSink() {
  if (early_) early_->close();
}

Task<> GuestSink::attach(std::shared_ptr<guest::LocalGuest> local_guest) {
  if (local_guest->pages() != table().size())
    throw Error(Error::kFailed, "its memory has another size here than at its source");
  guest_ = std::move(local_guest);
  has_guest_ = true;
  return early_->pass_on(guest_, move::as_resident(guest_));
}

void GuestSink::write(std::span<const PageNumber> pages, Bytes bytes,
                      std::span<const page::Hashes> hashes) {
  if (early_ && early_->keep(pages, bytes, hashes)) return;
  try {
    guest_->place(pages, bytes, hashes);
  } catch (const Error&) {
    has_failed_ = true;
  }
}

void GuestSink::read(std::span<const PageNumber> pages, MutableBytes into) const {
  if (!is_attached()) return early_->read(pages, into);
  try {
    guest_->memory().read(pages, into);
  } catch (const Error&) {
    std::ranges::fill(into.first(pages.size() * kPageSize), 0);
    has_failed_ = true;
  }
}

std::shared_ptr<dedup::ResidentMemory> GuestSink::as_resident() const {
  return early_ ? early_ : move::as_resident(guest_);
}

}  // namespace gangway::move
