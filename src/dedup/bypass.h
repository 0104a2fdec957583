#pragma once

#include <absl/container/flat_hash_set.h>

#include "dedup/rack_peers.h"
#include "proto/bypass.pb.h"

namespace gangway::dedup {

// Lets a paused guest's host pull a page while the page's dedup server does not answer, and still
// keeps every other host from pulling it too. One for each gang on each host. Loop only.
//
// A host may pull a page on either of two grounds, and any two such grounds have a host in common:
//
//   a claim   the page's server agrees, and so does one other host. That is the claimant itself, or
//             a *witness* if the claimant is the server.
//   a bypass  all hosts agree, except perhaps the server.
//
// A host agrees to a bypass with a promise, which it gives to one host only and never takes back.
// That host is its *rival* for the page. Whoever wins a claim asks the rival before it pulls, and
// the question ends the rival's bypass if that is not won yet.
//
// A server may have pulled pages before their shards were its own, or told a witness that has gone.
// So in each view the next host lists them, and no server is bypassed until it has.
class Bypass : public std::enable_shared_from_this<Bypass> {
 public:
  class Attempt;
  using Fingerprints = std::span<const page::Fingerprint>;
  using HasPage = std::function<bool(page::Fingerprint)>;  // or is pulling it

  Bypass(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}
  void start();
  void stop();

  // In a rack of two, a late witness would hold up every page.
  bool is_in_use() const { return peers_.view().hosts_size() > 2; }
  // Returns true once this host knows of the bypasses that were won before it came. It must
  // neither claim nor bypass until then.
  Task<bool> await_start(Time deadline = Time::max());

  // Asks all hosts for their promises. `on_reply` is called after each answer.
  std::shared_ptr<Attempt> attempt(std::vector<page::Fingerprint> fingerprints,
                                   std::function<void()> on_reply);
  // Asks one more host each time that `patience` has passed. Throws if none has answered.
  Task<proto::Witnessed> tell_a_witness(Fingerprints fingerprints, Duration patience);
  std::string_view rival_for(page::Fingerprint fingerprint) const;  // or empty
  Task<proto::Bypassed> ask(std::string host, Fingerprints fingerprints);

  // Neighbours' calls.
  Task<proto::Bypassed> answer(const proto::Bypass& request, const std::string& caller,
                               HasPage has_page);
  Task<proto::Witnessed> witness(const proto::Witness& request);
  Task<proto::BypassedPages> list_won(const proto::ListBypassed& request);

 private:
  struct Promise {
    const std::string* host = nullptr;
    // If that is this host:
    bool is_contested = false;
    bool is_won = false;
  };

  proto::Bypassed promise(Fingerprints fingerprints, const std::string& host,
                          const HasPage& has_page);
  Task<> follow_views();
  Task<> learn_what_was_won(uint64_t view);
  Task<> list_previous_host(uint64_t view);
  void add_witnessed(Fingerprints fingerprints);

  RackPeers& peers_;
  const std::string gang_;
  bool is_started_ = false;
  bool is_stopped_ = false;
  CondVar started_;
  uint64_t listed_in_view_ = 0;
  std::set<std::string> hosts_;  // that promises name
  absl::flat_hash_map<page::Fingerprint, Promise> promises_;
  // By shard, and with only some bits of each fingerprint: a wrong match just refuses a bypass.
  std::vector<absl::flat_hash_set<uint32_t>> witnessed_{kShards};
};

// The answers to one bypass, which holds only in the view in which it began.
class Bypass::Attempt {
 public:
  // Nothing while that page is undecided, and an empty name if it is this host's to pull. The
  // caller must then record so at once. Any other name is of a host that has it.
  std::optional<std::string_view> decide(size_t index);

 private:
  friend class Bypass;
  struct Host {
    std::string name;
    bool has_answered = false;
    bool knows_previous = false;
  };
  struct Page {
    const Host* holder = nullptr;
    bool is_refused = false;
  };

  void note(Host& host, const proto::Bypassed& reply);

  std::shared_ptr<Bypass> bypass_;
  uint64_t view_ = 0;
  std::vector<page::Fingerprint> fingerprints_;
  std::vector<Page> pages_;
  std::vector<Host> hosts_;  // as in the view
  size_t answers_ = 0;
};

}  // namespace gangway::dedup
