#include "scenario.h"

#include <toml++/toml.h>

#include <random>
#include <set>

#include "base/units.h"

namespace gangway::model {
namespace {

using placement::Problem;
using Node = toml::node_view<const toml::node>;

constexpr double kPiecesPerGuest = 256;

double byte_rate(const std::string& text) {  // "2MB/s"
  return std::stod(text) * (text.ends_with("MB/s") ? 1e6 : text.ends_with("kB/s") ? 1e3 : 1e9);
}

class Reader {
 public:
  Reader(const Path& file, uint64_t seed, double host_speed)
      : file_(toml::parse_file(file.string())), host_speed_(host_speed), random_(seed) {}

  Scenario read() {
    double memory = 0;
    double guests = 0;
    for (const toml::node& family : *file_["vms"].as_array()) {
      memory += Node(family)["count"].value_or(1.0) * size_of(Node(family)["memory"]);
      guests += Node(family)["count"].value_or(1.0);
    }
    piece_ = memory / guests / kPiecesPerGuest;
    for (const toml::node& rack : *file_["racks"].as_array()) add_rack(Node(rack));
    for (const toml::node& family : *file_["vms"].as_array()) {
      for (int i = 0; i < Node(family)["count"].value_or(1); ++i) add_guest(Node(family));
    }
    add_floor();
    return std::move(scenario_);
  }

 private:
  struct Rack {
    int number, first_host, hosts;
    bool drained;
    int guests = 0;
  };

  static uint64_t size_of(Node node) { return parse_size(node.value_or("")); }

  void add_rack(Node rack) {
    Problem& problem = scenario_.problem;
    const std::string name = rack["name"].value_or("");
    const bool drained = std::ranges::any_of(*file_["drain"]["racks"].as_array(), [&](auto& each) {
      return each.value_or(std::string()) == name;
    });
    const int number = problem.racks.size();
    const int hosts = rack["hosts"].value_or(1);
    const int first = drained ? scenario_.source_hosts : problem.hosts.size();
    racks_[name] = {number, first, hosts, drained};
    problem.racks.push_back({parse_bit_rate(file_["core"]["cap"].value_or("")) / 8.0});
    if (drained) scenario_.source_hosts += hosts;
    for (int i = 0; i < hosts && !drained; ++i) {
      problem.hosts.push_back({.rack = number,
                               .free_memory = size_of(rack["host_memory"]),
                               .free_disk = 1e15,
                               .mirrors = {first + (i + 1) % hosts},
                               .bytes_per_second = host_speed_});
    }
  }

  // Popular pages are the likelier to be among the first that a guest takes.
  void draw_from_pool(std::string_view name, double bytes, Scenario::Guest& guest) {
    const Node pool = file_["pools"][name];
    const placement::Sample first =
        pools_.try_emplace(std::string(name), pools_.size() << 20).first->second;
    std::vector<std::pair<double, placement::Sample>> race;
    for (int i = 0; i < size_of(pool["size"]) / piece_; ++i) {
      const double popularity = std::pow(i + 1, -pool["skew"].value_or(1.0));
      race.emplace_back(std::exponential_distribution(popularity)(random_), first + i);
    }
    std::ranges::sort(race);
    race.resize(std::min<size_t>(race.size(), std::lround(bytes / piece_)));
    for (const auto& [time, sample] : race) {
      guest.pieces.push_back({sample, piece_ / pool["compress"].value_or(1.0)});
    }
  }

  void add_guest(Node family) {
    const uint64_t memory = size_of(family["memory"]);
    const uint64_t used = family["qemu"]["uses"] ? size_of(family["qemu"]["uses"]) : memory;
    Scenario::Guest guest{.hot_bytes = family["hot"].value_or(0.05) * used};
    double own = 1 - family["zero"].value_or(0.0);
    if (const toml::table* pools = family["pools"].as_table()) {
      for (const auto& [name, share] : *pools) {
        draw_from_pool(name.str(), share.value_or(0.0) * used, guest);
        own -= share.value_or(0.0);
      }
    }
    for (int i = std::lround(own * used / piece_); i > 0; --i) {
      guest.pieces.push_back({++last_private_, piece_ / family["compress"].value_or(1.0)});
    }
    std::ranges::shuffle(guest.pieces, random_);

    placement::Content content{.bytes_per_sample = piece_,
                               .nonzero_bytes = guest.pieces.size() * piece_,
                               .compressed_share = 0,
                               .dirty_bytes_per_second = byte_rate(family["dirty"].value_or("0"))};
    for (const auto& piece : guest.pieces) {
      content.samples.push_back(piece.sample);
      content.compressed_share += piece.compressed_bytes / content.nonzero_bytes;
    }
    Problem& problem = scenario_.problem;
    Rack& rack = racks_.at(family["rack"].value_or(""));
    const int host = rack.first_host + rack.guests++ % rack.hosts;
    if (rack.drained) {
      problem.movers.push_back({.source_rack = rack.number,
                                .source_host = host,
                                .memory = memory,
                                .content = std::make_shared<placement::Content>(content),
                                .source_bytes_per_second = host_speed_});
      scenario_.guests.push_back(std::move(guest));
    } else {
      problem.hosts[host].free_memory -= memory;
      std::ranges::copy(content.samples, std::back_inserter(problem.racks[rack.number].held));
    }
  }

  // As lab/README.md defines it.
  void add_floor() {
    const Problem& problem = scenario_.problem;
    std::map<placement::Sample, std::pair<double, std::set<int>>> leaving;
    for (size_t mover = 0; mover < problem.movers.size(); ++mover) {
      for (const auto& piece : scenario_.guests[mover].pieces) {
        leaving[piece.sample].first = piece.compressed_bytes;
        leaving[piece.sample].second.insert(problem.movers[mover].source_rack);
      }
    }
    for (const auto& rack : problem.racks) {
      for (const placement::Sample sample : rack.held) leaving.erase(sample);
    }
    double all = 0;
    std::vector<double> only_in(problem.racks.size());
    for (const auto& [sample, found] : leaving) {
      all += found.first;
      if (found.second.size() == 1) only_in[*found.second.begin()] += found.first;
    }
    const size_t drained = file_["drain"]["racks"].as_array()->size();
    const size_t uplinks = std::min(drained, problem.racks.size() - drained);
    scenario_.floor_seconds =
        std::max(std::ranges::max(only_in), all / uplinks) / problem.racks[0].bytes_per_second;
  }

  const toml::table file_;
  const double host_speed_;
  std::mt19937_64 random_;
  double piece_ = 0;  // bytes of memory
  std::map<std::string, Rack> racks_;
  std::map<std::string, placement::Sample> pools_;  // the first sample of each
  placement::Sample last_private_ = 1U << 31;
  Scenario scenario_;
};

}  // namespace

Scenario read_scenario(const Path& file, uint64_t seed, double host_speed) {
  return Reader(file, seed, host_speed).read();
}

}  // namespace gangway::model
