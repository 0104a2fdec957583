#include "dedup/service.h"

#include <algorithm>

#include "dedup/resend_count.h"
#include "dedup/tenant_secrets.h"
#include "ledger/rules/proofs.h"

namespace gangway::dedup {

using net::Allow;
using net::Call;

namespace {

// Whether the ticket shows that a source has named every page that is asked for.
bool has_ticket(const proto::Fetch& request, std::string_view key) {
  const std::span<const page::Fingerprint> named(request.named().data(), request.named_size());
  if (!ledger::is_ticket_for(request.ticket(), key, request.seed(), named)) return false;
  absl::flat_hash_set<page::Fingerprint> unnamed(request.fingerprints().begin(),
                                                 request.fingerprints().end());
  for (const page::Fingerprint fingerprint : named) unnamed.erase(fingerprint);
  return unnamed.empty();
}

}  // namespace

Service::Service(vault::Vault& vault, rack::Member& member, const Path& arrivals_log,
                 ListResidents residents, CacheBudget& cache_budget, StagingLimits limits)
    : vault_(vault),
      member_(member),
      peers_(member.network(), member.view(), member.changed()),
      arrivals_log_(arrivals_log),
      residents_(std::move(residents)),
      cache_budget_(cache_budget),
      staging_disk_(vault, member.name(), limits,
                    {[this] { return staged_memory(); }, [this] { return sweep_one(); }}) {
  route(member.network().router());
  spawn("following gangs", follow_gangs());
  spawn("following the ledger's gangs", follow_ledger());
  spawn("tending staged pages", tend_staged_pages());
}

void Service::route(net::Router& router) {
  router.on<proto::Claim>(Allow::kOwnRack,
                          [this](auto& request, Call& call) -> Task<proto::Answers> {
                            const auto held = co_await session(request.gang());
                            co_return co_await held->server().claim(request, call.caller().name);
                          });
  router.on<proto::ListShards>(Allow::kOwnRack,
                               [this](auto& request, Call&) { return list_shards(request); });
  router.on<proto::Bypass>(
      Allow::kOwnRack, [this](auto& request, Call& call) -> Task<proto::Bypassed> {
        const auto held = co_await session(request.gang());
        co_return co_await held->bypass().answer(request, call.caller().name, [&](auto page) {
          return held->store().has(page) || held->in_flight().is_being_pulled(page);
        });
      });
  router.on<proto::Witness>(Allow::kOwnRack,
                            [this](auto& request, Call&) -> Task<proto::Witnessed> {
                              const auto held = co_await session(request.gang());
                              co_return co_await held->bypass().witness(request);
                            });
  router.on<proto::ListBypassed>(Allow::kOwnRack,
                                 [this](auto& request, Call&) -> Task<proto::BypassedPages> {
                                   const auto held = co_await session(request.gang());
                                   co_return co_await held->bypass().list_won(request);
                                 });
  router.on<proto::Fetch>(Allow::kOwnRack,
                          [this](auto& request, Call& call) -> Task<proto::Fetched> {
                            const auto held = co_await session(request.gang());
                            co_await require_permitted(request, call.caller().name);
                            auto reply = co_await held->fetch(request, *call.connection);
                            call.reply_payload = std::move(reply.payload);
                            co_return std::move(reply.body);
                          });
  router.on<proto::ListCoreTransfers>(Allow::kOwnRack,
                                      [this](auto& request, Call&) -> Task<proto::CoreTransfers> {
                                        const auto held = co_await session(request.gang());
                                        co_await held->logs_loaded();
                                        co_return held->store().core_transfers().list(request);
                                      });
  router.on<proto::ListPart>(Allow::kOwnRack,
                             [this](auto& request, Call&) -> Task<proto::CoreTransfers> {
                               const auto held = co_await session(request.gang());
                               co_return co_await held->store().core_transfers().list_part(request);
                             });
  router.on<proto::CountPart>(Allow::kOwnRack, [this](auto& request, Call& call) {
    const net::ConnectionPtr leader = member_.leader();
    if (!leader || leader->peer().name != call.caller().name)
      throw Error(Error::kDenied, "{} is not this host's leader", call.caller().name);
    return count_part(peers_, request);
  });
  router.on<proto::CheckStagingRoom>(Allow::kOwnRack, [this](auto&, Call&) -> Task<proto::Done> {
    staging_disk_.check_memory(0);
    co_return proto::Done();
  });
  router.on<proto::ReviewStagedOnHost>(Allow::kOwnRack, [this](auto& request, Call& call) {
    member_.require_leader(call);
    return review_staged(request.question());
  });
  router.on<proto::CountResendsOnHost>(
      Allow::kOwnRack, [this](auto& request, Call& call) -> Task<proto::ResendCount> {
        member_.require_leader(call);
        co_await peers_.agree_on(request.view());
        const auto held = co_await session(request.resends().gang());
        co_return co_await count_resends(member_, peers_, held->store().core_transfers(),
                                         request.resends());
      });
}

Task<std::shared_ptr<DedupSession>> Service::session(std::string gang, std::string dedup_domain) {
  proto::Gang told;
  if (!dedup_domain.empty()) told = co_await terms_for(member_.permissions(), gang, dedup_domain);
  // A hostile leader may go on announcing a gang that the ledger has closed.
  if (!entries_.contains(gang) || !member_.permissions().last(gang)) {
    const proto::Gang terms = co_await member_.gang(gang);
    if (const auto [at, is_new] = entries_.try_emplace(gang); is_new) {
      const auto entry = at->second = std::make_shared<Entry>(
          std::make_shared<DedupSession>(terms, vault_, member_, peers_, arrivals_log_,
                                         cache_budget_, staging_disk_, residents_for(terms)));
      follow_withdrawals(*entry->session);
      spawn("joining a gang", [this, entry]() -> Task<> {
        const auto error = co_await try_await(entry->session->start());
        entry->started = true;
        started_.notify();
        if (error) throw Error(*error);
      });
    }
  }
  const std::shared_ptr<Entry> entry = entries_.at(gang);
  if (!entry->started) co_await started_.until([&] { return entry->started; });
  if (!dedup_domain.empty()) entry->session->note_terms(told);
  if (const auto access = member_.permissions().last(gang))
    entry->session->note_terms(access->gang());
  co_return entry->session;
}

std::shared_ptr<SharedResidents> Service::residents_for(const proto::Gang& gang) {
  if (gang.dedup() == proto::Gang::OFF) return nullptr;
  std::erase_if(shared_, [](const auto& each) { return each.second.expired(); });
  std::weak_ptr<SharedResidents>& known = shared_[SharedResidents::key_of(gang)];
  std::shared_ptr<SharedResidents> residents = known.lock();
  if (!residents) known = residents = std::make_shared<SharedResidents>(gang, peers_, residents_);
  return residents;
}

Task<proto::ShardContents> Service::list_shards(const proto::ListShards& request) {
  if (!request.has_residents()) {
    const auto held = co_await session(request.gang());
    co_await peers_.agree_on(request.view());
    co_return held->list_shards(request);
  }
  co_await peers_.agree_on(request.view());
  const auto known = shared_.find(request.residents());
  const auto residents = known != shared_.end() ? known->second.lock() : nullptr;
  const bool is_filled = residents && residents->of_host().is_filled();
  proto::ShardContents reply = list_some_shards(request, [&](size_t shard, auto& into) {
    if (is_filled) residents->of_host().list(shard, into);
  });
  reply.set_loading(!is_filled);
  co_return reply;
}

// A page is served only under its own tenant's fingerprints, so the seed says whose pages are asked
// for.
Task<> Service::require_permitted(const proto::Fetch& request, const std::string& caller) {
  const size_t most = request.urgent() ? vault::kMaxPagesInFrame : kMaxPagesInFetch;
  if (std::cmp_greater(request.fingerprints_size(), most)) {
    throw Error(Error::kInvalid, "too many pages in one fetch");
  }
  const auto find_caller = [&](const proto::GangAccess& access) {
    return std::ranges::find(access.hosts(), caller, &proto::GangAccess::Host::name);
  };
  const auto permits = [&](const proto::GangAccess& access) {
    const auto host = find_caller(access);
    if (host == access.hosts().end()) return false;
    const proto::Gang& gang = access.gang();
    for (uint32_t attempt = 0; attempt < page::Fingerprinter::kMaxAttempts; ++attempt) {
      for (const std::string& domain : host->dedup_domains()) {
        const page::Fingerprinter fingerprinter(gang.secret(), gang.fingerprint_bytes(), domain,
                                                attempt);
        if (fingerprinter.seed() == request.seed()) return true;
      }
    }
    return false;
  };
  const auto access = co_await member_.permissions().get(request.gang(), permits);
  if (!permits(*access)) {
    throw Error(Error::kDenied, "drain {} moves no guest to {} that shares those pages",
                request.gang(), caller);
  }
  // A question tells no more than the index does. The index may send a host to itself, and no host
  // has the key of its own tickets.
  if (request.only_ask() || caller == member_.name()) co_return;
  if (!has_ticket(request, find_caller(*access)->ticket_key())) {
    throw Error(Error::kDenied, "no source has offered those pages to {}", caller);
  }
}

Task<> Service::note_mirrored(std::shared_ptr<vault::Log> log, vault::Extent extent,
                              vault::Frame::Label label) {
  const auto held = co_await session(log->gang());
  if (held->gang().dedup() != proto::Gang::RACK) co_return;
  held->store().add_other(log, extent, label);
  if (label.kind == vault::Kind::kRecord) co_await held->read_record(log, extent);
}

void Service::list_logs(proto::LastWork& into) const {
  const proto::RackView& view = member_.view();
  for (const auto& log : vault_.logs()) {
    const bool is_open = std::ranges::count(view.gangs(), log->gang(), &proto::Gang::id) != 0;
    if (!is_open && view.cap_bits_per_second() != 0) continue;
    // A staging keeps no host from being switched off, until a drain has adopted it.
    if (member_.is_staging(log->gang()) || (!is_open && staging_disk_.owns(*log))) continue;
    const auto entry = entries_.find(log->gang());
    const replication::Writer* writer =
        entry != entries_.end() ? entry->second->session->idle_writer_of(*log) : nullptr;
    const bool is_settled = writer != nullptr;
    if (is_settled && log->frames_put() == 0) continue;
    proto::LastWork::Log& listed = *into.add_logs();
    listed.set_gang(log->gang());
    listed.set_id(log->id());
    if (ledger::is_log_of(log->id(), log->gang(), member_.name()))
      listed.add_whole_on(member_.name());
    if (!is_settled) continue;
    for (const std::string& mirror : writer->whole_mirrors()) listed.add_whole_on(mirror);
  }
}

uint64_t Service::staged_memory() const {
  uint64_t sum = 0;
  for (const auto& [gang, entry] : entries_) sum += entry->session->staging_memory();
  return sum;
}

Task<bool> Service::sweep_one() {
  const auto found = std::ranges::find_if(entries_, [](const auto& entry) {
    return entry.second->session->store().staged().is_worth_a_sweep();
  });
  if (found == entries_.end() || !vault_.disk().fault().empty()) co_return false;
  const std::shared_ptr<DedupSession> held = found->second->session;
  co_await held->sweep_staged();
  co_return true;
}

Task<proto::StagedOnHost> Service::review_staged(proto::ReviewStaged review) {
  if (!entries_.contains(review.gang()) && !staging_disk_.has_logs_of(review.gang()))
    co_return proto::StagedOnHost();
  const auto held = co_await session(review.gang());
  co_await held->logs_loaded();
  StagedPages& staged = held->store().staged();
  staged.withdraw(review);
  if (staged.awaits_sweep())
    spawn("erasing an isolated guest's pages", [held] { return held->sweep_staged(); });
  proto::StagedOnHost list = co_await staged.list_guests();
  for (auto& guest : *list.mutable_guests())
    guest.set_is_whole(guest.is_whole() && vault_.disk().fault().empty());
  co_return list;
}

Task<> Service::free_a_full_disk() {
  return staging_disk_.give_way(
      [this](const auto& log) { return !member_.is_staging(log.gang()); });
}

// A restarted daemon lists its staged pages at once, so that their drain need not wait for that.
Task<> Service::tend_staged_pages() {
  constexpr Duration kLookInDrain = 50ms;
  constexpr Duration kLookOtherwise = 1s;
  for (;;) {
    co_await member_.changed().until([&] { return !member_.view().gangs().empty(); });
    const auto gangs = member_.view().gangs();
    for (const proto::Gang& gang : gangs) {
      if (!entries_.contains(gang.id()) && staging_disk_.has_logs_of(gang.id()))
        co_await try_await(session(gang.id()));
    }
    const auto error = co_await try_await(free_a_full_disk());
    const bool is_pressing = !error && member_.is_in_drain() && !staging_disk_.logs().empty();
    co_await sleep(is_pressing ? kLookInDrain : kLookOtherwise);
  }
}

void Service::follow_withdrawals(DedupSession& session) const {
  const auto& gangs = member_.view().gangs();
  const auto gang = std::ranges::find(gangs, session.gang().id(), &proto::Gang::id);
  if (gang == gangs.end()) return;
  for (const auto& withdrawal : gang->withdrawals()) session.withdraw(withdrawal);
}

// An open gang's is taken over at once, since its holder waits only so long.
void Service::follow_left_caches() {
  if (cache_budget_.holder == nullptr) return;
  for (const std::string& gang : cache_budget_.holder->left()) {
    if (std::ranges::count(member_.view().gangs(), gang, &proto::Gang::id) == 0) {
      cache_budget_.holder->drop(gang);
    } else if (!entries_.contains(gang)) {
      spawn("taking a page cache over",
            [this, gang]() -> Task<> { co_await try_await(session(gang)); });
    }
  }
}

void Service::end_sessions(const std::function<bool(const std::string& gang)>& is_over) {
  std::erase_if(entries_, [&](const auto& entry) {
    if (!is_over(entry.first)) return false;
    entry.second->session->stop();
    return true;
  });
}

// A daemon that is over its memory follows no leader, and so gets no new view. It must still free
// the memory of the gangs that end, or it could never return to its rack.
Task<> Service::follow_ledger() {
  ledger::Permissions& permissions = member_.permissions();
  for (;;) {
    co_await permissions.changed().wait();
    if (!member_.leader()) end_sessions([&](const auto& gang) { return !permissions.last(gang); });
  }
}

Task<> Service::follow_gangs() {
  for (;;) {
    co_await member_.changed().wait();
    const proto::RackView& view = member_.view();
    if (view.cap_bits_per_second() == 0) continue;
    end_sessions([&](const auto& gang) {
      return std::ranges::count(view.gangs(), gang, &proto::Gang::id) == 0;
    });
    for (const auto& [gang, entry] : entries_) follow_withdrawals(*entry->session);
    follow_left_caches();
  }
}

}  // namespace gangway::dedup
