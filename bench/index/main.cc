// Pushes the pages of a whole drain through the real claiming client and real dedup servers, over
// TLS on loopback, one destination rack after another. See docs/scaling.md.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "ca/authority.h"
#include "host.h"

namespace gangway::bench {
namespace {

struct Options {
  std::string size = "10TiB";
  size_t guests = 1280;
  size_t racks = 4;
  size_t hosts = 32;
  size_t servers = 0;
  size_t open_offers = 32;
};

struct Totals {
  Figures sum;
  Referee::Ruling ruling;
  uint64_t pages = 0;
  Duration claiming{};
  double busiest_over_mean = 0;  // these three: of the worst rack
  double bytes_per_entry = 0;
  Duration refill{};
};

Rack make_rack(const Options& options, const Path& directory) {
  const auto authority = ca::Authority::create(directory);
  Rack rack{.servers = options.servers, .open_offers = options.open_offers};
  for (size_t i = 0; i < options.hosts; ++i) {
    const std::string fingerprint = fmt::format("h{:03}", i);
    // Addresses of its own, so that several benchmarks can run at once.
    rack.hosts.push_back(
        {fingerprint,
         fmt::format("127.{}.{}.{}:7420", getpid() / 256 % 256, getpid() % 256, 100 + i),
         authority.issue({fingerprint, net::Identity::Role::kHost, "rack"})});
  }
  return rack;
}

[[noreturn]] void be_host(const Rack& rack, size_t number, const Fleet& fleet, Board& board) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    run([&] { return play_host(rack, number, fleet, board); });
  } catch (const std::exception& failure) {
    fmt::print(stderr, "host {}: {}\n", number, failure.what());
    _exit(1);
  }
  _exit(0);
}

// A process has one loop, so each host is a process.
void run_hosts(const Rack& rack, const Fleet& fleet, Board& board) {
  for (size_t number = 0; number < rack.hosts.size(); ++number) {
    const pid_t child = fork();
    if (child < 0) throw system_error("starting a host");
    if (child == 0) be_host(rack, number, fleet, board);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) throw Error(Error::kFailed, "a host failed");
  }
}

void add_up(const Rack& rack, const Board& board, Totals& totals) {
  Time began = Time::max();
  Time ended = Time::min();
  uint64_t served = 0;
  uint64_t busiest = 0;
  uint64_t grown = 0;
  Figures& sum = totals.sum;
  for (const Figures& host : board.figures.all()) {
    sum.zero_pages += host.zero_pages;
    sum.pages_on_host += host.pages_on_host;
    sum.claims += host.claims;
    sum.messages_served += host.messages_served;
    sum.cpu_seconds += host.cpu_seconds;
    sum.batches.add(host.batches);
    began = std::min(began, host.began);
    ended = std::max(ended, host.ended);
    served += host.claims_served;
    busiest = std::max(busiest, host.claims_served);
    grown += host.grown_bytes;
    totals.refill = std::max(totals.refill, host.refill);
  }
  const Referee::Ruling ruling = board.referee.rule();
  totals.ruling.distinct += ruling.distinct;
  totals.ruling.never_granted += ruling.never_granted;
  totals.ruling.granted_again += ruling.granted_again;
  totals.ruling.wrong_holders += ruling.wrong_holders;
  totals.claiming += ended - began;
  totals.busiest_over_mean =
      std::max(totals.busiest_over_mean, 1.0 * busiest * rack.servers / served);
  totals.bytes_per_entry = std::max(totals.bytes_per_entry, 1.0 * grown / ruling.distinct);
}

void report(const Rack& rack, const Totals& totals) {
  const Figures& sum = totals.sum;
  const Referee::Ruling& ruling = totals.ruling;
  const auto ms = [](Duration time) { return to_seconds(time) * 1000; };
  fmt::print("pages       {}: {} zero, {} on the host already, {} claimed\n", totals.pages,
             sum.zero_pages, sum.pages_on_host, sum.claims);
  fmt::print("granted     {} distinct; {} never, {} again, {} answers named a wrong holder\n",
             ruling.distinct, ruling.never_granted, ruling.granted_again, ruling.wrong_holders);
  fmt::print("rate        {:.2f} million claims/s for {:.1f} s, with {} servers\n",
             sum.claims / to_seconds(totals.claiming) / 1e6, to_seconds(totals.claiming),
             rack.servers);
  fmt::print("cost        {:.0f} ns of CPU a claim, {:.1f} names a message\n",
             sum.cpu_seconds / sum.claims * 1e9, 1.0 * sum.claims / sum.messages_served);
  fmt::print("batch       p50 {:.1f} ms, p99 {:.1f} ms, longest {:.0f} ms\n",
             ms(sum.batches.quantile(0.5)), ms(sum.batches.quantile(0.99)),
             ms(sum.batches.quantile(1)));
  fmt::print("memory      {:.1f} bytes an entry\n", totals.bytes_per_entry);
  fmt::print("busiest     {:.3f} times the mean\n", totals.busiest_over_mean);
  if (rack.can_lose_a_server()) fmt::print("refill      {:.0f} ms\n", ms(totals.refill));
}

bool measure(const Options& options, const Path& directory) {
  const size_t guests = options.guests / options.racks;
  const size_t pages_per_guest = parse_size(options.size) / kPageSize / options.guests;
  if (options.servers > options.hosts || guests < options.hosts || pages_per_guest < 256) {
    throw Error(Error::kInvalid,
                "each server needs a host, and each host a guest of 1 MiB or more");
  }
  const Rack rack = make_rack(options, directory);
  Totals totals;
  for (size_t number = 1; number <= options.racks; ++number) {
    const Fleet fleet(guests, pages_per_guest, number);
    Board board(options.hosts, fleet);
    run_hosts(rack, fleet, board);
    add_up(rack, board, totals);
    totals.pages += guests * fleet.pages_per_guest();
  }
  report(rack, totals);
  const Figures& sum = totals.sum;
  const Referee::Ruling& ruling = totals.ruling;
  return ruling.never_granted + ruling.granted_again + ruling.wrong_holders == 0 &&
         sum.zero_pages + sum.pages_on_host + sum.claims == totals.pages;
}

}  // namespace
}  // namespace gangway::bench

int main(int argc, char** argv) {
  using namespace gangway;
  bench::Options options;
  CLI::App app("Claims every page of a drain, and checks that each is granted once in each rack");
  app.option_defaults()->always_capture_default();
  app.add_option("--size", options.size, "The memory of all guests; it takes a 500th of that");
  app.add_option("--guests", options.guests)->check(CLI::PositiveNumber);
  app.add_option("--racks", options.racks, "Destination racks")->check(CLI::PositiveNumber);
  app.add_option("--hosts", options.hosts, "In each rack")
      ->check(CLI::Range(size_t{1}, bench::Referee::kMaxHosts));
  app.add_option("--servers", options.servers, "Hosts that serve the index; by default all");
  app.add_option("--open", options.open_offers, "Offers that a host has open")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (options.servers == 0) options.servers = options.hosts;

  const Path directory =
      std::filesystem::temp_directory_path() / fmt::format("gangway-index-{}", getpid());
  bool passed = false;
  try {
    passed = bench::measure(options, directory);
    fmt::print("{}\n",
               passed ? "each fingerprint was granted exactly once in each rack" : "FAILED");
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
  }
  std::filesystem::remove_all(directory);
  return passed ? 0 : 1;
}
