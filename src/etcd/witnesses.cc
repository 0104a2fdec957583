#include "etcd/witnesses.h"

#include <spdlog/spdlog.h>

namespace gangway::etcd {
namespace {

constexpr Duration kSlow = 2s;
constexpr Duration kRetryDelay = 100ms;
// How long a failed member is still awaited after others have disagreed. It also keeps a caller
// that tries again from reading the store without a pause.
constexpr Duration kTieTimeout = 5s;

size_t damage_in(const Page& page) {
  return std::ranges::count(page.entries, true, &Entry::damaged);
}

// The records that `needed` pages have alike, as far as all pages go. Nothing if any key is in
// doubt: for each, `needed` pages must agree on exactly one version, or that it is absent.
std::optional<Page> agreed_records(const std::vector<Page>& pages, size_t needed) {
  std::map<std::string_view, std::vector<Entry>> versions;
  std::optional<std::string_view> last;
  for (const Page& page : pages) {
    for (const Entry& entry : page.entries) versions[entry.key].push_back(entry);
    if (page.more && (!last || page.entries.back().key < *last)) last = page.entries.back().key;
  }
  Page agreed{.more = last.has_value()};
  for (const auto& [key, entries] : versions) {
    if (last && key > *last) break;
    const Entry* confirmed = nullptr;
    for (const Entry& entry : entries) {
      if (entry.damaged || std::cmp_less(std::ranges::count(entries, entry), needed)) continue;
      if (confirmed != nullptr && *confirmed != entry) return std::nullopt;
      confirmed = &entry;
    }
    const bool is_absent = entries.size() + needed <= pages.size();
    if (is_absent == (confirmed != nullptr)) return std::nullopt;
    if (confirmed != nullptr) agreed.entries.push_back(*confirmed);
  }
  if (agreed.more && agreed.entries.empty()) return std::nullopt;
  return agreed;
}

// The answers for one page.
struct Poll {
  std::vector<Page> pages;
  std::vector<size_t> answered;  // the member that gave each
  size_t tried = 0;              // members that have answered, or have failed at least once
  size_t lacking = 0;            // members that do not have the revision
  std::string last_error = "no answer in time";
  bool is_over = false;
  CondVar news;

  Page* confirmed(size_t needed) {
    const auto found = std::ranges::find_if(pages, [&](const Page& page) {
      return damage_in(page) == 0 &&
             std::cmp_greater_equal(std::ranges::count(pages, page), needed);
    });
    return found == pages.end() ? nullptr : &*found;
  }

  // Null if two pages differ although both look sound.
  Page* least_damaged(size_t needed) {
    if (pages.size() < needed || std::ranges::count(pages, size_t{0}, damage_in) > 1)
      return nullptr;
    return &*std::ranges::min_element(pages, {}, damage_in);
  }
};

Task<> ask_member(std::shared_ptr<Poll> poll, Witnesses::Ask ask, size_t member, Time deadline) {
  for (bool is_first = true; !poll->is_over && now() < deadline; is_first = false) {
    Page page;
    const auto error = co_await try_await(ask(member, deadline), page);
    poll->tried += is_first;
    if (error) {
      poll->last_error = error->what();
      poll->lacking += error->kind() == Error::kNotFound;
    } else {
      poll->pages.push_back(std::move(page));
      poll->answered.push_back(member);
    }
    poll->news.notify();
    if (!error || error->kind() == Error::kNotFound) co_return;
    co_await sleep(kRetryDelay);
  }
}

}  // namespace

Witnesses::Witnesses(std::vector<size_t> order, size_t voters)
    : order_(std::move(order)), needed_(voters > 1 && order_.size() > 1 ? 2 : 1) {}

Task<Page> Witnesses::read(Ask ask) {
  const Time deadline = now() + kTimeout;
  const auto poll = std::make_shared<Poll>();
  const auto is_decided = [&] { return poll->confirmed(needed_) || poll->lacking >= needed_; };
  for (size_t asked = 1; asked <= order_.size() && !is_decided(); ++asked) {
    spawn("reading the store", ask_member(poll, ask, order_[asked - 1], deadline));
    if (asked < needed_) continue;
    co_await poll->news.until([&] { return is_decided() || poll->tried == asked; },
                              asked < order_.size() ? now() + kSlow : deadline);
  }
  co_await poll->news.until([&] { return is_decided() || poll->pages.size() >= needed_; },
                            deadline);
  co_await poll->news.until([&] { return is_decided() || poll->least_damaged(needed_); },
                            now() + kTieTimeout);
  poll->is_over = true;

  for (const size_t member : poll->answered) {
    std::erase(order_, member);
    order_.insert(order_.begin(), member);
  }
  if (std::ranges::adjacent_find(poll->pages, std::not_equal_to()) != poll->pages.end()) {
    spdlog::error("the store's members have different records, so one's database is damaged");
  }
  if (Page* page = poll->confirmed(needed_)) co_return std::move(*page);
  if (Page* page = poll->least_damaged(needed_)) co_return std::move(*page);
  if (poll->pages.size() < needed_) {
    throw Error(Error::kUnknown, "too few members of the store answer: {}", poll->last_error);
  }
  if (std::optional<Page> page = agreed_records(poll->pages, needed_)) co_return std::move(*page);
  throw Error(Error::kUnknown,
              "no two members of the store have the same records; start any member that is down, "
              "or see docs/store.md");
}

}  // namespace gangway::etcd
