#include "dedup/stock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

namespace gangway::dedup {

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

void Stock::note_crossing(const vault::Log& log, vault::Extent extent,
                          const vault::Frame::Label& label) {
  if (label.origin == vault::Origin::kRack) return;
  crossings_.add({Crossing::id_of(log.id(), extent), label.origin, label.names});
}

void Stock::add_own(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                    const vault::Frame::Label& label, std::span<const page::Hashes> hashes) {
  note_crossing(*log, extent, label);
  own_log_ = log;
  if (label.kind == vault::Kind::kPatches) own_patches_.insert(extent.bits);
  for (const page::Name name : label.names) own_.prefetch(name);
  for (size_t slot = 0; slot < label.names.size(); ++slot) {
    own_[label.names[slot]] = {vault::Location::in(extent, slot), {}, hashes[slot].tag.low};
  }
}

void Stock::add_other(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                      const vault::Frame::Label& label) {
  note_crossing(*log, extent, label);
  const auto known = std::ranges::find(other_logs_, log, &OtherLog::log);
  OtherLog& other = known != other_logs_.end() ? *known : other_logs_.emplace_back(OtherLog{log});
  for (const page::Name name : label.names) other.pages.prefetch(name);
  for (size_t slot = 0; slot < label.names.size(); ++slot) {
    other.pages[label.names[slot]] = vault::Location::in(extent, slot);
  }
}

void Stock::note_placed(page::Name name, const std::shared_ptr<guest::Copy>& copy,
                        PageNumber page) {
  if (Own* own = own_.find(name)) own->loan = {lender_number(copy), page};
}

void Stock::prefetch(page::Name name) const {
  own_.prefetch(name);
  lent_.prefetch(name);
  for (const OtherLog& other : other_logs_) other.pages.prefetch(name);
}

bool Stock::has(page::Name name) { return find_stored(name).first != nullptr || find_loan(name); }

vault::Location Stock::own_location(page::Name name) {
  const Own* own = own_.find(name);
  const bool whole = own != nullptr && !own_patches_.contains(own->location.frame().bits);
  return whole ? own->location : vault::Location();
}

void Stock::disown(page::Name name) { forget_stored(name, own_log_.get()); }

Stock::Loan* Stock::find_loan(page::Name name) {
  if (Own* own = own_.find(name); own != nullptr && own->loan.lender != 0) return &own->loan;
  Loan* loan = lent_.find(name);
  return loan != nullptr && loan->lender != 0 ? loan : nullptr;
}

std::pair<vault::Log*, vault::Location> Stock::find_stored(page::Name name) {
  if (const Own* own = own_.find(name)) return {own_log_.get(), own->location};
  for (OtherLog& other : other_logs_) {
    if (const vault::Location* location = other.pages.find(name))
      return {other.log.get(), *location};
  }
  return {};
}

void Stock::forget_stored(page::Name name, const vault::Log* log) {
  if (log == own_log_.get()) own_.erase(name);
  for (OtherLog& other : other_logs_) {
    if (log == other.log.get()) other.pages.erase(name);
  }
}

Task<std::vector<Pages>> Stock::read(std::span<const page::Name> names, Which which,
                                     const page::Namer& namer, Priority priority, bool& damaged) {
  // Each turn tries the best place left for every page, and forgets the places that fail.
  Reading reading{names, namer, priority, damaged, {}, std::move(which)};
  while (!reading.unresolved.empty()) {
    std::ranges::sort(reading.unresolved);
    Which on_loan;
    std::map<vault::Log*, std::pair<Which, Locations>> in_logs;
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
      co_await read_stored(reading, log, wanted.first, wanted.second);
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
    const Own* own = own_.find(reading.names[i]);
    stored_tags.push_back(own != nullptr ? own->tag : 0);
    copied.push_back(i);
  }
  const auto copy_and_hash = [&] {
    const Buffer bytes(sources.size() * kPageSize);
    for (size_t k = 0; k < sources.size(); ++k)
      page::copy_page(sources[k], page::page_at(bytes.span(), k));
    return Pages::verify(bytes, copied, reading.names, reading.namer, stored_tags);
  };
  for (const uint32_t i :
       reading.keep(co_await compute().run(copy_and_hash, reading.priority), which)) {
    if (Loan* loan = find_loan(reading.names[i])) *loan = {};
  }
}

// A page that cannot be read fails to have its name.
Task<> Stock::read_stored(Reading& reading, vault::Log* log, Which which, Locations locations) {
  const Buffer bytes(which.size() * kPageSize);
  std::ranges::fill(bytes.span(), 0);
  if (const auto error = co_await attempt(vault::read_pages(
          locations, bytes.span(), cache_.frames_of(*log, reading.priority), reading.priority))) {
    spdlog::warn("reading {} stored pages: {}", which.size(), error->what());
  }
  Pages pages = co_await compute().run(
      [&] { return Pages::verify(bytes, which, reading.names, reading.namer); }, reading.priority);
  for (const uint32_t i : reading.keep(std::move(pages), which)) {
    forget_stored(reading.names[i], log);
    reading.damaged = true;
  }
}

void Stock::list(size_t share, proto::Collected& into) {
  for (const auto& [name, own] : own_.share(share)) into.add_stored(name);
  for (OtherLog& other : other_logs_) {
    for (const auto& [name, location] : other.pages.share(share)) into.add_stored(name);
  }
  for (const auto& [name, loan] : lent_.share(share)) {
    if (loan.lender != 0) into.add_lent(name);
  }
}

}  // namespace gangway::dedup
