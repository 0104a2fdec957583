#include "move/loading.h"

#include <spdlog/spdlog.h>

namespace gangway::move {
namespace {

using PageCopy = std::array<uint8_t, kPageSize>;

// KVM tells a guest the time of its boot, by writing this to an address that the guest has put into
// a register. Loading sets that register of each processor, and so KVM writes it again. KVM keeps
// nothing of that write, and the guest's clock has not been set yet, so the old value is the right
// one.
struct WallClock {
  uint32_t version;  // it grows by 2 at each write
  uint32_t seconds;
  uint32_t nanoseconds;

  bool is_valid() const {
    constexpr uint32_t kYear2010 = 1'262'304'000;
    return version != 0 && version % 2 == 0 && seconds > kYear2010 && nanoseconds < 1'000'000'000;
  }
};
constexpr uint32_t kMaxProcessors = 4096;

Task<> repair(guest::LocalGuest& guest, transfer::PageReceiver& pages, PageNumber page) {
  PageCopy content{};
  co_await pages.read_back(page, content);
  const auto write_and_check = [&] {
    guest.memory().write({&page, 1}, content);
    return guest::find_differing(guest.memory(), guest.table(), {&page, 1}).empty();
  };
  if (!co_await compute().run(write_and_check, Priority::kUrgent)) {
    throw Error(Error::kCorrupt, "page {} is wrong in memory and in the vault", page);
  }
}

Task<bool> has_only_new_wall_clock(guest::LocalGuest& guest, transfer::PageReceiver& pages,
                                   PageNumber page) {
  PageCopy before{}, after{};
  co_await pages.read_back(page, before);
  co_await compute().run([&] { guest.memory().read({&page, 1}, after); }, Priority::kUrgent);
  co_return differs_only_in_wall_clock(before, after);
}

}  // namespace

bool differs_only_in_wall_clock(Bytes before, Bytes after) {
  const size_t first = std::ranges::mismatch(before, after).in1 - before.begin();
  const size_t at = first - first % alignof(WallClock), end = at + sizeof(WallClock);
  if (end > before.size() || !std::ranges::equal(before.subspan(end), after.subspan(end))) {
    return false;
  }
  const auto was = load<WallClock>(&before[at]), is = load<WallClock>(&after[at]);
  return was.is_valid() && is.is_valid() && is.version > was.version &&
         is.version - was.version <= 2 * kMaxProcessors;
}

Task<std::string> load_onto_checked_memory(guest::LocalGuest& guest,
                                           guest::MemoryVerifier& verifier,
                                           transfer::PageReceiver& pages,
                                           const std::string& device_state) {
  const std::vector<PageNumber> wrong = co_await verifier.still_differing();
  if (!wrong.empty()) {
    spdlog::warn("{} pages of {} changed after they had arrived; repairing them", wrong.size(),
                 guest.name());
  }
  for (const PageNumber page : wrong) co_await repair(guest, pages, page);

  co_await blocking().run([&] { guest.vmm().arrival().load_device_state(device_state); },
                          Priority::kUrgent);
  const std::vector<PageNumber> changed = co_await verifier.check_after_loading();
  if (changed.empty()) co_return "";
  if (changed.size() == 1 && co_await has_only_new_wall_clock(guest, pages, changed[0])) {
    spdlog::info("putting back KVM's wall clock, in page {}: guest={}", changed[0], guest.name());
    co_await repair(guest, pages, changed[0]);
    co_return "";
  }
  co_return fmt::format("loading its devices changed {} of its pages, first page {}. {}",
                        changed.size(), changed[0], kFullChannelAdvice);
}

}  // namespace gangway::move
