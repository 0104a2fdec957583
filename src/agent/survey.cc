#include "agent/survey.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "agent/compression_trials.h"
#include "dedup/tenant_secrets.h"
#include "guest/tracking/background_hasher.h"
#include "guest/tracking/spot_check.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/questions.h"
#include "move/downtime_budget.h"
#include "move/pause_forecast.h"

namespace gangway::agent {
namespace {

using Samples = absl::flat_hash_set<uint32_t>;

constexpr double kMaxOutdatedShare = 0.05;  // a quarter of the error that a plan may have
// For one answer. A drain waits only a second for the first, which has the forecasts too.
constexpr Duration kMaxFirstHashing = 100ms;
constexpr Duration kMaxHashing = 300ms;
constexpr Duration kMaxTiming = 500ms;

// Staged pages are known only by their fingerprints.
uint32_t sample_of(page::Fingerprint fingerprint) { return page::hash_text("", fingerprint); }

// The sample that stands for a page, unless the page's digest leaves it out.
class Sampler {
 public:
  Sampler(const guest::LocalGuest& local_guest, const proto::Survey& request)
      : mask_(std::max(request.one_in(), 1U) - 1) {
    if (!local_guest.isolated_tenant().empty())
      circle_ = page::hash_text(local_guest.isolated_tenant());
    // Without its tenant's secret, this host has staged nothing of the guest.
    if (const proto::Gang& gang = request.staged_gang(); request.has_staged_gang()) {
      const page::Fingerprinter plain(gang.secret(), gang.fingerprint_bytes(),
                                      local_guest.isolated_tenant());
      staged_ = dedup::find_fingerprinter(gang, plain.seed()).value_or(plain);
    }
  }

  std::optional<uint32_t> operator()(const page::Digest& digest) const {
    if (digest.is_zero()) return std::nullopt;
    if (staged_) {
      const page::Fingerprint fingerprint = (*staged_)(digest);
      return (fingerprint & mask_) == 0 ? std::optional(sample_of(fingerprint)) : std::nullopt;
    }
    const uint64_t value = load<uint64_t>(digest.bytes.data()) ^ circle_;
    if ((value & mask_) != 0) return std::nullopt;
    return value >> 32;
  }

 private:
  uint64_t mask_;
  uint64_t circle_ = 0;
  std::optional<page::Fingerprinter> staged_;
};

Task<> add_samples(guest::LocalGuest& local_guest, Sampler sampler, proto::GuestSurvey& found) {
  constexpr size_t kPagesInJob = 512 * kMiB / kPageSize;
  std::mutex mutex;
  Samples samples;
  uint64_t hashed = 0;
  uint64_t unhashed = local_guest.stale().count();  // in swap, or in a file
  const page::DigestTable& table = local_guest.table();
  const auto sample_some = [&](size_t begin, size_t end) {
    std::vector<uint32_t> some;
    uint64_t nonzero = 0, stale = 0;
    for (PageNumber page = table.next_nonzero(begin, end); page < end;
         page = table.next_nonzero(page + 1, end)) {
      ++nonzero;
      stale += local_guest.is_stale(page);
      if (const auto sample = sampler(table.digest(page))) some.push_back(*sample);
    }
    const std::lock_guard lock(mutex);
    samples.insert(some.begin(), some.end());
    hashed += nonzero;
    unhashed -= stale;
  };
  co_await compute().for_slices(table.size(), kPagesInJob, sample_some);
  // Samples of only a part would make the guest look smaller than it is.
  if (unhashed <= local_guest.pages_in_use() / 4)
    found.mutable_samples()->Add(samples.begin(), samples.end());
  found.set_nonzero_pages(hashed + unhashed);
}

// The wanted samples that a guest could lend: it has their hashes, and still has their content.
std::vector<uint32_t> find_held(guest::LocalGuest& local_guest, Sampler sampler,
                                const Samples& wanted) {
  const page::DigestTable& table = local_guest.table();
  Samples held;
  for (PageNumber page = table.next_nonzero(0); page < table.size();
       page = table.next_nonzero(page + 1)) {
    const auto sample = sampler(table.digest(page));
    if (sample && wanted.contains(*sample) && !held.contains(*sample) &&
        guest::find_outdated(local_guest.memory(), table, {&page, 1}).empty())
      held.insert(*sample);
  }
  return {held.begin(), held.end()};
}

// The hashing is not lost: the guest's move would have to do it otherwise.
Task<proto::GuestSurvey> describe(guest::LocalGuest& local_guest, const proto::Survey& request,
                                  Time deadline) {
  proto::GuestSurvey found;
  found.set_dirty_bytes_per_second(local_guest.dirty_bytes_per_second());
  found.set_hot_pages(local_guest.tracker().hot_pages);
  QuickSample quick;
  TaskGroup both;
  both.start(compute().run([&] { quick = QuickSample::of(local_guest.memory()); }));
  both.start([&]() -> Task<> {
    if (!request.continued()) co_await guest::spot_check(local_guest, kMaxOutdatedShare);
    found.set_unfinished(!co_await guest::hash_stale_pages(local_guest, deadline));
    if (!found.unfinished()) co_await add_samples(local_guest, {local_guest, request}, found);
  });
  co_await both.join();
  const guest::LocalGuest::Compression trial = local_guest.compression;
  found.set_compressed_share(quick.confirms(trial) ? trial.share : quick.compressed_share);
  found.set_similarity_saving(quick.confirms(trial) ? trial.similarity_saving : 0);
  if (found.unfinished()) found.set_nonzero_pages(quick.nonzero_share * local_guest.pages());
  co_return found;
}

// It reads none of the guest's memory unless the pause would have to.
Task<> forecast_pause(guest::LocalGuest& local_guest, const proto::Survey& request,
                      move::FullReads& full_reads, Time hurry_from, proto::GuestSurvey& found) {
  if (local_guest.is_leaving()) co_return;
  const Semaphore::Permit permit = co_await local_guest.lock();
  guest::MemoryVerifier verifier(
      local_guest, request.verify_full() ? guest::Doubt("--verify full") : std::nullopt);
  co_await verifier.inspect(Priority::kNormal);
  move::PauseForecast forecast;
  if (verifier.doubt()) {
    forecast = co_await move::PauseForecast::make(local_guest, verifier, full_reads, hurry_from);
  }
  co_await forecast.add_devices(local_guest, request.cap_bits_per_second() / 8.0);
  co_await forecast.add_disks(local_guest);
  found.set_pause_us(to_microseconds(forecast.shortest));
  found.set_min_pause_us(to_microseconds(forecast.min_limit));
  found.set_suggested_pause_us(
      to_microseconds(move::DowntimeBudget::suggest_limit(forecast.shortest)));
  found.set_has_large_tables(forecast.tables > 0s);
  found.set_reads_all_because(verifier.doubt().value_or(""));
}

// A domain can be given the name that Gangway has made for its neighbour, which then keeps it.
bool has_better_claim(const proto::GuestDefinition& other, const proto::GuestDefinition& guest,
                      const std::string& name) {
  return other.has_libvirt() && other.libvirt().uuid() != guest.libvirt().uuid() &&
         guest.libvirt().name() == name && ledger::unique_name(other.libvirt()) == name;
}

}  // namespace

Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> local_guests,
                                proto::Survey request, move::FullReads& full_reads) {
  const Samples wanted(request.wanted().begin(), request.wanted().end());
  proto::SurveyReply reply;
  std::vector<std::pair<guest::LocalGuest*, proto::GuestSurvey>> described;
  const Time deadline = now() + (request.continued() ? kMaxHashing : kMaxFirstHashing);
  const auto look_at = [&](guest::LocalGuest& local_guest, const std::string& name) -> Task<> {
    const Semaphore::Permit permit = co_await local_guest.lock();
    if (!name.empty()) {
      proto::GuestSurvey found = co_await describe(local_guest, request, deadline);
      found.set_guest(name);
      described.emplace_back(&local_guest, std::move(found));
    }
    // An isolated guest lends nothing: see dedup::ResidentIndex.
    if (wanted.empty() || !local_guest.isolated_tenant().empty()) co_return;
    const std::vector<uint32_t> held = co_await compute().run(
        [&] { return find_held(local_guest, {local_guest, request}, wanted); });
    reply.mutable_held()->Add(held.begin(), held.end());
  };
  std::map<std::string, guest::Writes> writes;
  TaskGroup guests, measurements;
  for (const auto& local_guest : local_guests) {
    const auto asked = std::ranges::find_if(request.guests(), [&](const std::string& name) {
      return ledger::answers_to(local_guest->definition(), name) &&
             std::ranges::none_of(local_guests, [&](const auto& other) {
               return has_better_claim(other->definition(), local_guest->definition(), name);
             });
    });
    const std::string name = asked == request.guests().end() ? "" : *asked;
    if (local_guest->is_leaving() || (name.empty() && wanted.empty())) continue;
    if (request.one_in() == ledger::kSecondLook && !name.empty()) {
      measurements.start([&, local_guest, name]() -> Task<> {
        co_await try_await(guest::measure_writes(*local_guest), writes[name]);
      });
    }
    // A guest whose process has gone must not hide the others.
    guests.start(
        [&, local_guest, name]() -> Task<> { co_await try_await(look_at(*local_guest, name)); });
  }
  co_await guests.join();
  // A forecast may time a read, which the work above would slow down.
  const Time hurry_from = std::min(now(), deadline) + kMaxTiming;
  for (auto& [local_guest, found] : described) {
    if (!request.continued()) {
      co_await try_await(forecast_pause(*local_guest, request, full_reads, hurry_from, found));
    }
    *reply.add_guests() = std::move(found);
  }
  co_await measurements.join();
  for (proto::GuestSurvey& found : *reply.mutable_guests()) {
    const guest::Writes& measured = writes[found.guest()];
    if (measured.changed_share == 0) continue;
    found.set_dirty_bytes_per_second(measured.bytes_per_second);
    found.set_hot_pages(measured.hot_pages);
    found.set_changed_share(measured.changed_share);
  }
  co_return reply;
}

Task<> add_staged_samples(dedup::Service& dedup, const proto::Survey& request,
                          proto::SurveyReply& reply) {
  const std::string& gang = request.staged_gang().id();
  if (request.wanted().empty() || !dedup.staging_disk().has_logs_of(gang)) co_return;
  const auto session = co_await dedup.session(gang);
  const Samples wanted(request.wanted().begin(), request.wanted().end());
  const uint32_t one_in = std::max(request.one_in(), 1U);
  for (size_t shard = 0; shard < dedup::kShards; shard += one_in) {
    proto::ShardContents contents;
    session->store().staged().list(shard, contents);
    for (const page::Fingerprint fingerprint : contents.stored()) {
      if (fingerprint % one_in == 0 && wanted.contains(sample_of(fingerprint)))
        reply.add_staged(sample_of(fingerprint));
    }
  }
}

}  // namespace gangway::agent
