#include "host.h"

#include <charconv>
#include <ctime>

#include "dedup/index_client.h"
#include "dedup/index_server.h"
#include "vault/frame.h"

namespace gangway::bench {
namespace {

constexpr const char* kGang = "bench";
constexpr Duration kTimeout = 60s;  // nobody fails unannounced, however busy the machine is

uint64_t own_memory() {
  const std::string status = read_file("/proc/self/status");
  constexpr std::string_view kField = "RssAnon:";
  return std::stoull(status.substr(status.find(kField) + kField.size())) * kKiB;
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

size_t number_in(std::string_view host_name) {
  size_t number = 0;
  std::from_chars(host_name.begin() + 1, host_name.end(), number);
  return number;
}

class Host {
 public:
  Host(const Rack& rack, size_t number, const Fleet& fleet, Board& board)
      : rack_(rack),
        number_(number),
        fleet_(fleet),
        board_(board),
        figures_(board.figures[number]),
        credentials_(rack.hosts[number].tls),
        network_(credentials_, rack.hosts[number].address, kTimeout),
        has_(fleet.pool_pages()) {}

  Task<> play() {
    adopt_view(rack_.servers);
    route();
    network_.listen();
    co_await meet();
    if (number_ < rack_.servers) server_->start();
    const uint64_t memory_before = own_memory();
    const double cpu_before = cpu_seconds();
    co_await meet();

    figures_.began = now();
    for (size_t guest = number_; guest < fleet_.guests(); guest += rack_.hosts.size()) {
      co_await receive(guest);
    }
    figures_.ended = now();
    co_await meet();
    figures_.grown_bytes = own_memory() - memory_before;
    figures_.cpu_seconds = cpu_seconds() - cpu_before;
    counting_ = false;
    co_await meet();

    if (rack_.can_lose_a_server() && number_ + 1 < rack_.servers) co_await lose_a_server();
    co_await meet();
  }

 private:
  // Waits until every host has come as far.
  Task<> meet() {
    ++board_.arrivals();
    ++meetings_;
    while (board_.arrivals() < meetings_ * rack_.hosts.size()) co_await sleep(1ms);
  }

  void adopt_view(size_t hosts) {
    view_.set_previous_id(view_.id());
    view_.set_id(view_.id() + 1);
    view_.clear_hosts();
    for (size_t i = 0; i < hosts; ++i) {
      proto::RackView::Host& host = *view_.add_hosts();
      host.set_name(rack_.hosts[i].fingerprint);
      host.set_address(rack_.hosts[i].address);
    }
    view_changed_.notify();
  }

  // As dedup::Service does.
  void route() {
    network_.router().on<proto::Claim>(net::Allow::kOwnRack, [this](auto& claim, net::Call& call) {
      figures_.claims_served += counting_ ? claim.fingerprints_size() : 0;
      figures_.messages_served += counting_;
      return server_->claim(claim, call.caller().name);
    });
    network_.router().on<proto::ListShards>(
        net::Allow::kOwnRack, [this](auto& request, auto&) { return collect(request); });
  }

  // A host has its own log, and the mirror of the one before it.
  Task<proto::ShardContents> collect(const proto::ListShards& request) {
    co_await neighbours_.agree_on(request.view());
    const size_t mirrored = (number_ + rack_.hosts.size() - 1) % rack_.hosts.size();
    proto::ShardContents reply;
    for (const uint32_t share : request.shards()) {
      if (view_.previous_id() == 0) break;  // other hosts may be adding to their vaults
      for (const size_t host : {number_, mirrored}) {
        const auto fingerprints = board_.vaults.list(host, share);
        reply.mutable_stored()->Add(fingerprints.begin(), fingerprints.end());
      }
    }
    reply.set_shards(request.shards_size());
    co_return reply;
  }

  Task<> receive(size_t guest) {
    Stream stream(fleet_, guest);
    TaskGroup lanes;
    for (size_t lane = 0; lane < rack_.open_offers; ++lane) {
      lanes.start([&]() -> Task<> {
        for (;;) {
          std::vector<PageId> pages = stream.next_offer(vault::kMaxPagesInFrame);
          if (pages.empty()) break;
          co_await accept(std::move(pages));
        }
      });
    }
    co_await lanes.join();
    figures_.zero_pages += stream.zero_pages();
  }

  // As transfer::OfferResolver does, it claims no page that the host has or expects.
  Task<> accept(std::vector<PageId> pages) {
    figures_.pages_on_host += std::erase_if(pages, [&](PageId page) {
      return page < has_.size() && std::exchange(has_[page], 1) != 0;
    });
    if (pages.empty()) co_return;
    std::vector<page::Fingerprint> fingerprints(pages.size());
    std::ranges::transform(pages, fingerprints.begin(), name_of);
    const Time asked = now();
    const auto claimed = co_await claim(fingerprints);
    figures_.batches.note(now() - asked);
    figures_.claims += fingerprints.size();
    for (size_t i = 0; i < pages.size(); ++i) {
      const std::string_view holder = claimed[i];
      board_.referee.note(pages[i], holder.empty() ? number_ : number_in(holder), holder.empty());
      board_.vaults.add(number_, fingerprints[i]);
    }
  }

  // The first claim waits for the refill. It asks for pages that only another host and its mirror
  // have, so the refilled index must fingerprint one of the two.
  Task<> lose_a_server() {
    const size_t hosts = rack_.hosts.size();
    const size_t other = (number_ + 1) % hosts;
    const size_t mirror = (other + 1) % hosts;
    std::vector<page::Fingerprint> fingerprints;
    for (const PageId page : Stream(fleet_, other).next_offer(16 * dedup::kShards)) {
      if (page >= fleet_.pool_pages() && mirror != number_) fingerprints.push_back(name_of(page));
    }
    const Time lost = now();
    adopt_view(hosts - 1);
    const auto claimed = co_await claim(fingerprints);
    figures_.refill = now() - lost;
    for (const std::string& holder : claimed) {
      if (holder != rack_.hosts[other].fingerprint && holder != rack_.hosts[mirror].fingerprint) {
        throw Error(Error::kFailed, "the refilled index has lost a page of host {}", other);
      }
    }
  }

  Task<std::vector<std::string>> claim(std::span<const page::Fingerprint> fingerprints) {
    std::vector<std::string> holders(fingerprints.size());
    const auto note = [&](std::span<const dedup::Answer> answers, uint64_t) {
      for (const dedup::Answer& answer : answers) holders[answer.index] = answer.holder;
    };
    co_await client_.claim(fingerprints, nullptr, [] { return false; }, note);
    co_return holders;
  }

  const Rack& rack_;
  const size_t number_;
  const Fleet& fleet_;
  Board& board_;
  Figures& figures_;
  size_t meetings_ = 0;
  bool counting_ = true;

  net::Credentials credentials_;
  net::Network network_;
  proto::RackView view_;
  CondVar view_changed_;
  dedup::RackPeers neighbours_{network_, view_, view_changed_};
  dedup::IndexClient client_{neighbours_, kGang};
  const std::shared_ptr<dedup::IndexServer> server_ =
      std::make_shared<dedup::IndexServer>(neighbours_, kGang);
  std::vector<uint8_t> has_;  // by pool page
};

}  // namespace

Task<> play_host(const Rack& rack, size_t number, const Fleet& fleet, Board& board) {
  auto* host = new Host(rack, number, fleet, board);  // a Network lives as long as the loop runs
  co_await host->play();
}

}  // namespace gangway::bench
