#include "control/plan/survey.h"

#include <absl/cleanup/cleanup.h>

#include "base/pool.h"
#include "control/state/staging_record.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

using Samples = absl::flat_hash_set<Sample>;

constexpr Duration kTimeout = 4s;
// A host needs about 6 s to hash 160 GiB that are all new, and a dry run must end within 30 s.
constexpr double kMaxHashingSeconds = 15;
constexpr Duration kMinHashing = 500ms;  // however short the drain, if it has a choice of racks

// A guest that should have this many samples, and has none, has not been hashed.
constexpr double kSurelySampled = 16;

// The question to each destination takes a few milliseconds of its cap, and all of them together a
// negligible share of the drain's bytes.
constexpr double kAskingSeconds = 0.005;
constexpr double kAskingShare = 0.001;
constexpr double kMinWanted = 256;
constexpr double kMaxWanted = 16384;
constexpr size_t kMaxRacksAsked = 64;

// For each guest. A host's first answer takes it about 0.1 s, for which the first move would wait.
constexpr size_t kHostsAskedAhead = 4;

// Typical of real memory, for a guest whose host did not answer.
constexpr double kGuessedNonzero = 0.7;
constexpr double kGuessedCompressed = 0.5;

void sign_for(const Records& records, const proto::DrainRecord& drain, const std::string& rack,
              proto::Survey& request) {
  if (!drain.staging().entered().empty()) *request.mutable_staged_gang() = drain.gang();
  ledger::sign_question(request, records.answer_keys(records.hosts_in(rack)));
}

// By rack, the guests whose staged pages are to be looked for there: first those that were last
// staged there. A guest that cannot go to its own rack may have pages from an earlier round in any
// other.
std::map<std::string, std::vector<std::string>> where_to_look(
    const Records& records, const proto::DrainRecord& drain,
    const std::vector<std::string>& guests) {
  std::map<std::string, std::vector<std::string>> by_rack;
  const StagedRacks racks(records, drain);
  std::vector<std::string> displaced;
  for (const std::string& name : guests) {
    const proto::StagedGuest& guest = ledger::staged_guest(drain.staging(), name);
    (racks.can_take(guest) ? by_rack[records.rack_of(guest.destination())] : displaced)
        .push_back(name);
  }
  for (const std::string& rack : racks.names())
    std::ranges::copy(displaced, std::back_inserter(by_rack[rack]));
  return by_rack;
}

// Adds to `staged` those of a guest's samples that a rack seems to have, and returns their share.
// Samples are in the order of their hashes, so the first few, which the rack was asked about, stand
// for all. Those that another guest has added are left aside, or shared pages would count twice.
double add_staged(const std::vector<Sample>& samples, size_t asked, const Samples& told,
                  Samples& staged) {
  std::vector<bool> answers;
  size_t guesses = 0;
  double share = 0;
  for (size_t i = 0; i < samples.size(); ++i) {
    bool is_staged = staged.contains(samples[i]);
    if (!is_staged && i < asked) {
      is_staged = told.contains(samples[i]);
      answers.push_back(is_staged);
    } else if (!is_staged) {
      is_staged = answers.empty() || answers[guesses++ % answers.size()];
    }
    if (!is_staged) continue;
    staged.insert(samples[i]);
    share += 1.0 / samples.size();
  }
  return share;
}

}  // namespace

Task<> Survey::take(proto::DrainRecord drain, std::vector<std::string> guests, double patience) {
  const Time began = now();
  const absl::Cleanup ended = [&] { awaits_hashing_ = false; };
  Names sources;
  uint64_t pages = 0;
  for (const auto& name : guests) {
    const auto* guest = cluster_.records.guest(name);
    if (guest == nullptr) continue;
    sources.insert(cluster_.records.rack_of(guest->owner()));
    pages += guest->definition().memory_bytes() / kPageSize;
  }
  if (sources.empty()) co_return;
  if (sampling_.one_in == 0) {
    sampling_ = placement::choose_sampling(guests.size(), pages,
                                           sources.size() * drain.cap_bits_per_second());
  }
  // With so few hosts, the plan will need many of them. Their first answers take longest.
  const std::vector<std::string> only_hosts = hosts_of_only_rack(drain);
  if (contents_.empty() && only_hosts.size() <= kHostsAskedAhead * guests.size()) {
    for (const std::string& host : only_hosts) {
      if (cluster_.records.has_libvirt(host) && cluster_.racks.live(host))
        hosts_->note_placed(guests.front(), host);
    }
  }
  auto surveyed = co_await describe(drain, guests, sampling_.one_in, /*continued=*/false);
  double bits = 1;
  for (const auto& guest : surveyed)
    bits += 8.0 * kPageSize * guest.nonzero_pages() * guest.compressed_share();
  const double seconds = patience * bits / (sources.size() * drain.cap_bits_per_second());
  const auto is_staged = [&](const std::string& guest) {
    return ledger::staged_guest(drain.staging(), guest).staged_pages() > 0;
  };
  const bool is_worth_waiting = only_hosts.empty() || seconds > to_seconds(kMinHashing);
  if (std::isinf(patience) || (is_worth_waiting && !std::ranges::all_of(guests, is_staged))) {
    co_await finish_hashing(
        drain,
        began + kMinHashing + from_seconds(seconds > 0 ? std::min(seconds, kMaxHashingSeconds) : 0),
        surveyed);
  }
  auto contents = co_await compute().run([&] { return contents_of(surveyed, sampling_); });
  for (size_t i = 0; i < contents.size(); ++i) {
    contents_[surveyed[i].guest()] = std::make_shared<Content>(std::move(contents[i]));
  }

  TaskGroup questions;
  questions.start(find_staged(drain, guests));
  questions.start(find_staged_files(cluster_, drain, guests, kTimeout, staged_files_));
  questions.start(measure_limited_writers(drain, guests));
  if (std::ranges::any_of(guests, [&](auto& guest) { return knows(guest); }))
    questions.start(find_held(drain));
  co_await questions.join();
}

Task<> Survey::find_held(const proto::DrainRecord& drain) {
  const auto racks = racks_worth_asking(drain);
  if (drain.gang().dedup() != proto::Gang::RACK || racks.empty()) co_return;
  double bytes = 0;
  for (const auto& [name, content] : contents_) bytes += content->compressed_bytes();
  const double affordable = std::min(drain.cap_bits_per_second() / 8.0 * kAskingSeconds,
                                     bytes * kAskingShare / racks.size());
  const auto wanted =
      most_common_samples(std::clamp(affordable / sizeof(Sample), kMinWanted, kMaxWanted));
  if (wanted.empty()) co_return;
  proto::Survey request;
  request.set_one_in(sampling_.one_in);
  request.mutable_wanted()->Add(wanted.begin(), wanted.end());
  std::map<std::string, proto::Survey> requests;
  for (const auto& rack : racks) sign_for(cluster_.records, drain, rack, requests[rack] = request);
  const auto note = [&](const std::string& rack, const proto::SurveyReply& reply) {
    note_free_cores(rack, reply);
    held_[rack].insert(reply.held().begin(), reply.held().end());
  };
  co_await cluster_.racks.ask_each<proto::SurveyReply>("looking for samples in the pages", requests,
                                                       kTimeout, note);
}

Task<> Survey::find_staged(const proto::DrainRecord& drain,
                           const std::vector<std::string>& guests) {
  const size_t for_each = std::max(1.0, kMaxWanted / guests.size());
  auto by_rack = where_to_look(cluster_.records, drain, guests);
  std::map<std::string, proto::Survey> requests;
  for (auto& [rack, names] : by_rack) {
    std::erase_if(names, [&](const std::string& name) { return !contents_.contains(name); });
    if (names.empty()) continue;
    std::set<Sample> wanted;
    for (const std::string& name : names) {
      const std::vector<Sample>& samples = contents_[name]->samples;
      wanted.insert(samples.begin(), samples.begin() + std::min(for_each, samples.size()));
    }
    requests[rack].set_one_in(sampling_.one_in);
    requests[rack].mutable_wanted()->Add(wanted.begin(), wanted.end());
    sign_for(cluster_.records, drain, rack, requests[rack]);
  }
  std::map<std::string, double> best_shares;
  const auto note = [&](const std::string& rack, const proto::SurveyReply& reply) {
    const Samples told(reply.staged().begin(), reply.staged().end());
    Samples staged;
    for (const std::string& name : by_rack[rack]) {
      const Content& content = *contents_[name];
      const proto::StagedGuest& guest = ledger::staged_guest(drain.staging(), name);
      double share = add_staged(content.samples, for_each, told, staged);
      // A domain that has not been hashed since is taken to be as it was staged.
      if (content.samples.empty() && !guest.uuid().empty() &&
          cluster_.records.rack_of(guest.destination()) == rack) {
        share = std::min(1.0, guest.staged_pages() * kPageSize / (content.nonzero_bytes + 1));
      }
      staged_bytes_[{name, rack}] = share * content.nonzero_bytes;
      best_shares[name] = std::max(best_shares[name], share);
    }
    held_[rack].merge(staged);
  };
  co_await cluster_.racks.ask_each<proto::SurveyReply>("looking for samples in the staged pages",
                                                       requests, kTimeout, note);
  for (const auto& [name, share] : best_shares) {
    Content content = *contents_[name];
    content.unsampled_bytes *= 1 - share;
    contents_[name] = std::make_shared<Content>(std::move(content));
  }
}

// A host hashes only for a moment in each answer, so one that is silent is soon known to be.
Task<> Survey::finish_hashing(const proto::DrainRecord& drain, Time deadline,
                              std::vector<proto::GuestSurvey>& surveyed) {
  absl::flat_hash_map<std::string, proto::GuestSurvey*> by_name;
  std::vector<std::string> unfinished;
  for (auto& guest : surveyed) {
    by_name[guest.guest()] = &guest;
    if (guest.unfinished()) unfinished.push_back(guest.guest());
  }
  while (!unfinished.empty() && now() < deadline && !cluster_.term.over()) {
    awaits_hashing_ = true;
    const std::vector<std::string> asked = std::exchange(unfinished, {});
    for (auto& guest : co_await describe(drain, asked, sampling_.one_in, /*continued=*/true)) {
      if (guest.unfinished()) unfinished.push_back(guest.guest());
      by_name.at(guest.guest())->Swap(&guest);
    }
  }
}

Task<> Survey::take_pauses(proto::DrainRecord drain, std::vector<std::string> guests) {
  co_await describe(drain, guests, ledger::kSecondLook, /*continued=*/false);
}

// What a host knows of its guests' writes is too old and too coarse to refuse one for.
Task<> Survey::measure_limited_writers(const proto::DrainRecord& drain,
                                       std::vector<std::string> guests) {
  std::erase_if(guests, [&](const std::string& name) {
    const auto* guest = cluster_.records.guest(name);
    return guest == nullptr || !cluster_.max_slowdown(guest->definition(), drain.gang());
  });
  if (guests.empty()) co_return;
  const auto seen = co_await describe(drain, guests, ledger::kSecondLook, /*continued=*/false);
  const std::vector<Content> measured = contents_of(seen, sampling_);
  for (size_t i = 0; i < seen.size(); ++i) {
    const auto known = contents_.find(seen[i].guest());
    if (known == contents_.end() || seen[i].changed_share() == 0) continue;
    Content content = *known->second;
    content.dirty_bytes_per_second = measured[i].dirty_bytes_per_second;
    content.hot_bytes = measured[i].hot_bytes;
    known->second = std::make_shared<Content>(std::move(content));
  }
}

Task<std::vector<proto::GuestSurvey>> Survey::describe(const proto::DrainRecord& drain,
                                                       const std::vector<std::string>& guests,
                                                       uint32_t one_in, bool continued) {
  std::map<std::string, proto::Survey> requests;
  for (const auto& name : guests) {
    if (const auto* guest = cluster_.records.guest(name)) {
      requests[cluster_.records.rack_of(guest->owner())].add_guests(name);
    }
  }
  for (auto& [rack, request] : requests) {
    request.set_one_in(one_in);
    request.set_continued(continued);
    request.set_cap_bits_per_second(cluster_.records.cap_within(rack, drain.cap_bits_per_second()));
    request.set_verify_full(drain.gang().verify_full() ||
                            !cluster_.ledger.broken_promises.readable().empty() ||
                            !cluster_.ledger.broken_promises.unreadable().empty());
    sign_for(cluster_.records, drain, rack, request);
  }
  std::vector<proto::GuestSurvey> surveyed;
  const auto note = [&](const std::string& rack, const proto::SurveyReply& reply) {
    note_free_cores(rack, reply);
    const Names asked(requests[rack].guests().begin(), requests[rack].guests().end());
    for (const auto& guest : reply.guests()) {
      if (asked.contains(guest.guest())) surveyed.push_back(guest);
    }
  };
  co_await cluster_.racks.ask_each<proto::SurveyReply>("sampling the guests", requests, kTimeout,
                                                       note);
  if (continued) co_return surveyed;  // such an answer has no forecasts
  for (const auto& guest : surveyed) (pauses_[guest.guest()] = guest).clear_samples();
  co_return surveyed;
}

// The hosts that may take guests, if all are in one rack. Otherwise it is empty.
std::vector<std::string> Survey::hosts_of_only_rack(const proto::DrainRecord& drain) const {
  const Records& records = cluster_.records;
  Names targets;
  for (const auto& route : drain.routes()) targets.insert(route.destination());
  if (targets.contains("")) targets.clear();
  std::vector<std::string> found;
  for (const auto& [rack, hosts] : records.racks()) {
    if (!racks_.has(drain, rack)) continue;
    for (const std::string& host : hosts) {
      if (!cluster_.takes_guests(host) || records.covers(drain, host) ||
          (!targets.empty() && !targets.contains(host) && !targets.contains(rack))) {
        continue;
      }
      if (!found.empty() && records.rack_of(found.front()) != rack) return {};
      found.push_back(host);
    }
  }
  return found;
}

// Those that have guests to lend pages, and the most room for more.
std::vector<std::string> Survey::racks_worth_asking(const proto::DrainRecord& drain) const {
  std::vector<std::pair<uint64_t, std::string>> rooms;
  for (const auto& [rack, hosts] : cluster_.records.racks()) {
    if (!racks_.has(drain, rack)) continue;
    uint64_t room = 0;
    uint32_t residents = 0;
    for (const auto& host : hosts) {
      residents += cluster_.records.load(host).guests;
      if (cluster_.takes_guests(host) && !cluster_.records.covers(drain, host)) {
        room += cluster_.free_memory(host);
      }
    }
    if (room > 0 && residents > 0) rooms.emplace_back(room, rack);
  }
  std::ranges::sort(rooms, std::greater());
  rooms.resize(std::min(rooms.size(), kMaxRacksAsked));
  std::vector<std::string> racks;
  racks.reserve(rooms.size());
  for (auto& [room, rack] : rooms) racks.push_back(std::move(rack));
  return racks;
}

std::vector<Sample> Survey::most_common_samples(size_t max) const {
  absl::flat_hash_map<Sample, int> times;
  for (const auto& [name, content] : contents_) {
    for (const Sample sample : content->samples) ++times[sample];
  }
  std::vector<std::pair<int, Sample>> ranked;
  ranked.reserve(times.size());
  for (const auto& [sample, count] : times) ranked.emplace_back(count, sample);
  max = std::min(max, ranked.size());
  std::ranges::nth_element(ranked, ranked.begin() + max, std::greater());
  std::vector<Sample> samples(max);
  for (size_t i = 0; i < max; ++i) samples[i] = ranked[i].second;
  return samples;
}

std::string Survey::why_pause_cannot_fit(const std::string& guest, Duration limit) const {
  const proto::GuestSurvey& pause = value_at(pauses_, guest);
  if (std::cmp_less_equal(pause.min_pause_us(), to_microseconds(limit))) return "";
  return fmt::format(
      "its pause of about {} ms{} needs a limit of at least {} ms, and its limit is {}; "
      "--max-pause {}ms would do, for the drain or for its group",
      (pause.pause_us() + 999) / 1000,
      pause.has_large_tables() ? ", with the tables of its large qcow2 image," : "",
      (pause.min_pause_us() + 999) / 1000, format_duration(limit),
      pause.suggested_pause_us() / 1000);
}

bool Survey::knows(const std::string& guest) const {
  const auto& content = value_at(contents_, guest);
  return content && (!content->samples.empty() ||
                     content->nonzero_bytes <= kSurelySampled * content->bytes_per_sample);
}

std::shared_ptr<const Content> Survey::content(const proto::GuestDefinition& guest) const {
  if (const auto& known = value_at(contents_, guest.name())) return known;
  const double nonzero = kGuessedNonzero * guest.memory_bytes();
  return std::make_shared<Content>(Content{.unsampled_bytes = nonzero,
                                           .nonzero_bytes = nonzero,
                                           .compressed_share = kGuessedCompressed});
}

void Survey::note_free_cores(const std::string& rack, const proto::SurveyReply& reply) {
  for (const std::string& host : cluster_.records.hosts_in(rack)) {
    const auto told = reply.free_cores().find(host);
    if (told == reply.free_cores().end() || !(told->second >= 0)) continue;
    double& free = free_cores_[cluster_.ledger.hosts.find(host)->processors()];
    free = std::max<double>(free, told->second);
  }
}

std::optional<double> Survey::free_cores(const proto::HostRecord* host) const {
  const auto found = host ? free_cores_.find(host->processors()) : free_cores_.end();
  return found == free_cores_.end() ? std::nullopt : std::optional(found->second);
}

void Survey::note_arrival(const std::string& guest, const std::string& rack) {
  if (const auto& known = value_at(contents_, guest)) {
    held_[rack].insert(known->samples.begin(), known->samples.end());
  }
}

}  // namespace gangway::control
