#include "dedup/stock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

namespace gangway::dedup {
namespace {

// Their guests may be writing to them, so the copies must be hashed. Named in tests/races.supp.
Buffer copy_live_pages(std::span<const Bytes> sources) {
  Buffer bytes(sources.size() * kPageSize);
  for (size_t k = 0; k < sources.size(); ++k)
    page::copy_page(sources[k], page::page_at(bytes.span(), k));
  return bytes;
}

}  // namespace

struct Stock::Reading {
  std::span<const page::Name> names;
  const page::Namer& namer;
  Priority priority;
  bool& damaged;
  std::vector<Pages> found;
  Which unresolved;

  // Returns those of `tried` that are not among the pages.
  Which keep(Pages pages, const Which& tried) {
    Which missed;
    std::ranges::set_difference(tried, pages.which, std::back_inserter(missed));
    unresolved.insert(unresolved.end(), missed.begin(), missed.end());
    if (pages.size() > 0) found.push_back(std::move(pages));
    return missed;
  }
};

Task<> Stock::borrow_from(std::shared_ptr<guest::Copy> copy, page::Namer namer) {
  if (copy->leaving) co_return;
  const Gate::Pass pass = co_await copy->lock();
  const uint32_t lender = lender_number(copy);
  // Each thread fills its own shares.
  constexpr size_t kSharesInSlice = kShares / 4;
  const auto note = [&](size_t first_share, size_t end_share) {
    for (PageNumber page = 0; page < copy->pages(); ++page) {
      const page::Digest& digest = copy->table().digest(page);
      if (digest.is_zero() || copy->is_stale(page)) continue;
      const page::Name name = namer(digest);
      if (share_of(name) >= first_share && share_of(name) < end_share) lent_[name] = {lender, page};
    }
  };
  co_await compute().for_slices(kShares, kSharesInSlice, note);
}

uint32_t Stock::lender_number(const std::shared_ptr<guest::Copy>& copy) {
  for (size_t number = lenders_.size(); number > 0; --number) {
    const auto& known = lenders_[number - 1];
    if (!known.owner_before(copy) && !copy.owner_before(known)) return number;
  }
  lenders_.push_back(copy);
  return lenders_.size();
}

void Stock::add(Catalogue& catalogue, vault::Extent extent, const vault::Frame::Label& label) {
  const SharedNames names = share_names(label.names);
  catalogue.add(extent, label.kind, names);
  if (label.origin == vault::Origin::kRack) return;
  crossings_.add({Crossing::id_of(catalogue.log().id(), extent), label.origin, names});
}

void Stock::add_own(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                    const vault::Frame::Label& label, std::span<const page::Hashes> hashes) {
  if (!own_log_) own_log_.emplace(log);
  add(*own_log_, extent, label);
  std::vector<Own>& pages = own_.emplace_back(hashes.size());
  for (size_t slot = 0; slot < pages.size(); ++slot) pages[slot].tag = hashes[slot].tag.low;
}

void Stock::add_other(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                      const vault::Frame::Label& label) {
  const auto known = std::ranges::find_if(
      other_logs_, [&](const Catalogue& other) { return &other.log() == log.get(); });
  add(known != other_logs_.end() ? *known : other_logs_.emplace_back(log), extent, label);
}

void Stock::note_placed(page::Name name, const std::shared_ptr<guest::Copy>& copy,
                        PageNumber page) {
  // A loan that has held so far is likely to be of a cold page, and a new one of a hot page.
  Own* own = find_own(name);
  if (own != nullptr && own->loan.lender == 0) own->loan = {lender_number(copy), page};
}

void Stock::prefetch(page::Name name) const {
  if (own_log_) own_log_->prefetch(name);
  lent_.prefetch(name);
  for (const Catalogue& other : other_logs_) other.prefetch(name);
}

bool Stock::has(page::Name name) { return find_stored(name).first != nullptr || find_loan(name); }

bool Stock::has_at_hand(page::Name name) { return own_entry(name) || find_loan(name); }

vault::Location Stock::own_location(page::Name name) {
  const auto entry = own_entry(name);
  return entry && own_log_->is_whole(*entry) ? own_log_->location(*entry) : vault::Location();
}

void Stock::disown(page::Name name) {
  if (own_log_) own_log_->erase(name);
}

std::optional<Catalogue::Entry> Stock::own_entry(page::Name name) const {
  return own_log_ ? own_log_->find(name) : std::nullopt;
}

Stock::Own* Stock::find_own(page::Name name) {
  const auto entry = own_entry(name);
  return entry ? &own_[entry->frame][entry->slot] : nullptr;
}

Stock::Loan* Stock::find_loan(page::Name name) {
  if (Own* own = find_own(name); own != nullptr && own->loan.lender != 0) return &own->loan;
  Loan* loan = lent_.find(name);
  return loan != nullptr && loan->lender != 0 ? loan : nullptr;
}

std::pair<Catalogue*, vault::Location> Stock::find_stored(page::Name name) {
  if (const auto entry = own_entry(name)) {
    return {&*own_log_, own_log_->location(*entry)};
  }
  for (Catalogue& other : other_logs_) {
    if (const auto entry = other.find(name)) return {&other, other.location(*entry)};
  }
  return {};
}

Task<std::vector<Pages>> Stock::read(std::span<const page::Name> names, Which which,
                                     const page::Namer& namer, Priority priority, bool& damaged) {
  // Each turn tries the best place left for every page, and forgets the places that fail.
  Reading reading{names, namer, priority, damaged, {}, std::move(which)};
  while (!reading.unresolved.empty()) {
    std::ranges::sort(reading.unresolved);
    Which on_loan;
    std::map<Catalogue*, std::pair<Which, Locations>> in_logs;
    for (const uint32_t i : std::exchange(reading.unresolved, {})) {
      if (find_loan(names[i]) != nullptr) {
        on_loan.push_back(i);
      } else if (const auto [log, location] = find_stored(names[i]); log != nullptr) {
        in_logs[log].first.push_back(i);
        in_logs[log].second.push_back(location);
      }
    }
    if (!on_loan.empty()) co_await read_loans(reading, std::move(on_loan));
    for (const auto& [log, wanted] : in_logs) {
      co_await read_stored(reading, *log, wanted.first, wanted.second);
    }
  }
  co_return std::move(reading.found);
}

Task<> Stock::read_loans(Reading& reading, Which which) {
  std::map<uint32_t, std::shared_ptr<guest::Copy>> lenders;  // keeps their memory mapped
  std::vector<Bytes> sources;
  std::vector<uint64_t> stored_tags;
  Which copied;
  for (const uint32_t i : which) {
    const Loan loan = *find_loan(reading.names[i]);
    auto& lender = lenders[loan.lender];
    if (!lender) lender = lenders_[loan.lender - 1].lock();
    if (!lender || lender->retired()) continue;
    sources.emplace_back(page::page_at(lender->memory(), loan.page));
    const Own* own = find_own(reading.names[i]);
    stored_tags.push_back(own != nullptr ? own->tag : 0);
    copied.push_back(i);
  }
  const auto copy_and_hash = [&] {
    return Pages::verify(copy_live_pages(sources), copied, reading.names, reading.namer,
                         stored_tags);
  };
  for (const uint32_t i :
       reading.keep(co_await compute().run(copy_and_hash, reading.priority), which)) {
    if (Loan* loan = find_loan(reading.names[i])) *loan = {};
  }
}

// A page that cannot be read stays incomplete, so it fails its check as a damaged one does.
Task<> Stock::read_stored(Reading& reading, Catalogue& stored, Which which, Locations locations) {
  const Buffer bytes(which.size() * kPageSize);
  std::ranges::fill(bytes.span(), 0);
  if (const auto error = co_await attempt(
          vault::read_pages(locations, bytes.span(),
                            cache_.frames_of(stored.log(), reading.priority), reading.priority))) {
    spdlog::warn("reading {} stored pages: {}", which.size(), error->what());
  }
  Pages pages = co_await compute().run(
      [&] { return Pages::verify(bytes, which, reading.names, reading.namer); }, reading.priority);
  for (const uint32_t i : reading.keep(std::move(pages), which)) {
    stored.erase(reading.names[i]);
    reading.damaged = true;
  }
}

void Stock::list(size_t share, proto::Collected& into) {
  if (own_log_) own_log_->list(share, into);
  for (const Catalogue& other : other_logs_) other.list(share, into);
  for (const auto& [name, loan] : lent_.share(share)) {
    if (loan.lender != 0) into.add_lent(name);
  }
}

}  // namespace gangway::dedup
