#pragma once

#include <absl/container/flat_hash_set.h>

#include "ca/authority.h"
#include "ledger/client/client.h"
#include "ledger/server/ledger.h"
#include "proto/domains.pb.h"
#include "proto/rack.pb.h"
#include "support/sampled_guests.h"

namespace gangway {

// Racks without guests or pages, for a real coordinator and a real store. Each answers the
// coordinator as a leader would, and its hosts make the calls to the ledger that real ones make. A
// move takes as long as its sampled content needs at the caps. It lives as long as the loop runs.
class SimulatedRacks {
 public:
  struct Settings {
    std::string ip;
    int first_port = 0;  // one for each rack
    std::vector<std::string> control_addresses;
    Duration failure_timeout = 2s;
  };
  SimulatedRacks(const ca::Authority& authority, etcd::Client& etcd, Settings settings);

  // These two write straight to the store. Hosts are named RACK-h01, ..., and guests HOST-g01, ...
  Task<> add_rack(std::string rack, int hosts, uint64_t host_memory, bool with_libvirt = false);
  Task<> add_guests(std::string rack, int per_host, uint64_t memory, std::string group = "");
  // A host's libvirt, which a test may change at any time.
  struct Libvirt {
    std::map<std::string, proto::Inventory::Domain> domains;  // by UUID
    std::vector<proto::Inventory::Fence> fences;
    proto::Inventory::Nova nova;
    std::string has_just_lost;  // a UUID, whenever it is asked
    bool is_mute = false;       // it gives no list
    bool hangs = false;         // on each question about needs
    Duration lookup{};          // for each need that names a path
    std::string lacks;          // it fails the needs that contain this, unless that is empty
    size_t needs = 0;           // that it has been asked about
    size_t lists = 0;           // that it has given
  };
  Task<> add_libvirt(std::string host);
  Task<> listen_for_settle(std::string name);  // its address answers from now on
  net::Router& router_of(const std::string& host) { return hosts_.at(host).listener->router(); }
  ledger::Client& ledger_of(const std::string& host) { return *awake(host).ledger; }
  Libvirt& libvirt(const std::string& host) { return hosts_.at(host).libvirt.value(); }
  // Returns its definition. Domains with the same number have the same UUID.
  proto::GuestDefinition& start_domain(const std::string& host, const std::string& name,
                                       uint64_t number, uint64_t memory);
  static std::string uuid(uint64_t number);

  // Has each leader confirm its term with the ledger this often, as real ones do.
  void confirm_terms(Duration idle, Duration busy);

  void set_disk(const std::string& host, uint64_t free_bytes);  // as it reports it, for ever
  void set_slow(const std::string& host);  // its leader says so, and starts no move from it
  void set_away(const std::string& host, bool away);
  void set_still_listed(const std::string& host, bool listed);  // although it is away
  Task<> reboot(std::string host);
  void restart_daemon(const std::string& host);  // so quickly that no report misses it
  // Asked before each commit: a reason to abort the move instead, if there is one.
  std::function<std::optional<proto::MoveRecord::AbortCause>(const proto::MoveOrder&)> objection;
  std::map<std::string, Duration> min_pauses;  // by guest: what its host predicts
  int surveys_until_hashed = 0;                // so many answers have no samples yet
  uint32_t cores = 0;                          // of each host that registers from now on
  bool hold_moves = false;                     // open ones make no progress
  bool hold_orders = false;          // those that a leader has started do not reach their sources
  bool hold_stats = false;           // sources do not account for their decided moves
  bool winding_down = false;         // sources say that they wait for the pages of their moves
  proto::MoveProgress progress;      // what each source says of its open moves, besides
  std::set<std::string> never_copy;  // hosts that are live and have room, but make no replica
  bool hold_syncs = false;           // moves are handed over, but not committed
  std::set<std::string> going_down;  // these hosts say that a shutdown is scheduled
  bool hold_settling = false;        // the ends of domains' moves do nothing about their verdicts
  std::function<bool(const std::string& host)> fails_to_start;  // any guest
  bool exceeds_cap = false;  // each leader says that of its earlier grants
  bool hold_needs = false;   // no libvirt says whether it could run a domain
  std::function<void(const proto::AskLibvirt&, proto::LibvirtAnswer&)> complete_answer;
  std::function<void(proto::LibvirtAnswer&)> relay_answer;  // what a leader then does to it
  std::function<Task<>(std::string host)> delay_answer;     // on its way
  bool only_moves_change_domains = false;  // and start_domain(); then reports cost far less
  std::vector<proto::MoveOrder> held_orders;
  bool hold_passes = false;  // they run until they are stopped
  std::map<std::string, std::vector<proto::StagePass::Outcome>>
      next_passes;                                          // by guest, from the back
  std::set<std::pair<std::string, std::string>> staged_on;  // a guest, and a host with its pages
  std::set<std::string> with_writable_disk;                 // guests
  proto::ResendCount resends;                               // as each rack counts them
  bool sources_confirm = false;                             // all their moves, in such a count

  uint64_t cap(const std::string& rack) const {
    return racks_.at(rack).sync_request.cap_bits_per_second();
  }
  bool is_told_of_cordon(const std::string& host) const {
    const auto& cordoned = racks_.at(hosts_.at(host).rack).sync_request.cordoned();
    return std::ranges::count(cordoned, host) != 0;
  }
  double cpu_cores(const std::string& rack) const {  // of its one open drain
    const auto& gangs = racks_.at(rack).sync_request.gangs();
    return gangs.empty() ? 0 : gangs[0].cpu_cores();
  }
  std::map<std::string, uint64_t> highest_cap_of_passes;  // by rack
  size_t passes() const { return passes_; }               // that are running
  size_t moving() const { return moving_; }
  size_t max_moving() const { return max_moving_; }
  size_t surveys_begun() const { return surveys_begun_; }  // of guests, in all racks
  size_t tallies() const { return tallies_; }
  size_t sources_in_tally() const { return sources_in_tally_; }  // the last one
  size_t unexpected_moves() const { return unexpected_; }  // into a rack that knew of no such gang

 private:
  struct Host {
    std::string rack;
    std::string boot_id = "boot";
    uint64_t incarnation = 1;
    bool away = false;
    bool still_listed = false;
    bool slow = false;
    std::optional<Libvirt> libvirt;
    uint64_t reported_inventory = 0;
    bool has_new_domains = true;
    uint64_t disk_free = 4096 * kGiB;
    std::unique_ptr<net::Credentials> credentials;
    std::unique_ptr<net::Network> network, listener;
    std::unique_ptr<ledger::Client> ledger;
  };
  struct Rack {
    std::vector<std::string> hosts;
    uint64_t host_memory = 0;
    std::vector<std::string> residents;  // until their samples are in `held`
    absl::flat_hash_set<placement::Sample> held;
    proto::SyncRack sync_request;
    int health_version = 1;
    std::map<uint64_t, std::string> running;  // each move's destination rack
    std::set<uint64_t> tried;
    google::protobuf::RepeatedPtrField<proto::StagePass> ended_passes;
    Time out_free, in_free;
    uint64_t bytes_out = 0, bytes_in = 0;
  };

  Host& awake(const std::string& name, const std::string& address = "");
  proto::HostRecord record_of(const std::string& host) const;
  static const Kind& kind_of(const std::string& guest);
  static std::vector<placement::Sample> samples_of(const std::string& guest);
  static absl::flat_hash_set<placement::Sample>& held_in(Rack& rack);
  proto::RackReport sync_rack(Rack& rack, const proto::SyncRack& request, net::Connection& caller);
  proto::SurveyReply survey(Rack& rack, const proto::Survey& request);
  proto::Inventory inventory_of(const std::string& host) const;
  Task<> answer(proto::AskLibvirt question, std::string host, proto::LibvirtAnswers& reply);
  Task<> hand_over_domain(proto::MoveOrder order, proto::Inventory::Domain domain);
  Task<> settle(std::string host);
  void admit(Rack& rack);
  Task<> move(Rack& from, proto::MoveOrder order);
  Task<> stage(Rack& from, proto::MoveOrder order);
  Task<> transfer(Rack& from, Rack& to, proto::MoveOrder order);
  Task<> reconcile(std::string host, std::string guest);
  Task<std::optional<proto::GuestRecord>> change(std::string host, std::string guest,
                                                 proto::ChangeGuest request);

  const ca::Authority authority_;  // a copy, since a host may wake after its test has ended
  ledger::Ledger ledger_;          // only to make transactions: its cache is never started
  const Settings settings_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Rack> racks_;
  absl::flat_hash_map<std::string, uint64_t> memory_;  // of each guest
  std::vector<proto::MoveOrder> started_orders_;
  size_t passes_ = 0, surveys_begun_ = 0;
  size_t moving_ = 0, max_moving_ = 0, tallies_ = 0, sources_in_tally_ = 0, unexpected_ = 0;
};

}  // namespace gangway
