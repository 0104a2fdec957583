// What the commands that start a drain have in common: their options, and seeing it through.
#pragma once

#include "cli/command.h"

namespace gangway::cli {

constexpr Client::Waits kPlanning{.reply = 30s};

struct DrainOptions {
  std::optional<std::string> cap;
  std::optional<double> cpu;
  std::optional<std::string> max_pause;
  std::optional<std::string> max_slowdown;
  std::optional<std::string> deadline;
  // These three are empty unless they are given, so that an open drain keeps its own.
  std::string dedup;
  std::string compress;
  // "full" reads all memory in each pause, and so does not rely on the kernel's record of writes.
  // That gain was not measured. It is off because pauses grow with memory: with guests of 8 GiB the
  // median was 494 ms, not 30 (one run each), and the default limit refused 15 of the 32 guests of
  // `mixed-sizes`. Turn it on, with a longer --max-pause, if you do not trust that record on your
  // kernel. See journal/short-pause.md and journal/full-read.md.
  std::string verify;
  std::string reason;
  std::string report;
  bool dry_run = false;
  bool detach = false;
};

void add_limit_options(CLI::App* command, DrainOptions& options);  // those that a roll has too
void add_drain_options(CLI::App* command, DrainOptions& options);  // all of them

// PLACE... and `--to PLACE...`, in either order.
class PlaceOptions {
 public:
  using List = google::protobuf::RepeatedPtrField<std::string>;
  void add_to(CLI::App* command);
  void fill(List& places, List& to) const;  // throws Error::kInvalid if they cannot be told apart

 private:
  std::string command_;
  std::vector<std::string> places_;
  std::vector<std::vector<std::string>> after_to_;  // the words after each `--to`
};

double finite_cores(double cores);               // or it throws
double parse_slowdown(const std::string& text);  // "30%", to 0.3; or it throws
api::DrainRequest request_for(const DrainOptions& options);

// It is opened before anything is started, so that a bad path is found while it costs nothing. An
// earlier report stays until there is a new one.
class ReportFile {
 public:
  explicit ReportFile(const std::string& path);  // empty if no report is wanted
  explicit operator bool() const { return !path_.empty(); }
  void write(const google::protobuf::Message& report) const;

 private:
  Path path_;
  File file_;
};

api::Report fetch_report(Client& client, const std::string& drain);
ExitStatus status_of(const api::Drain& drain);
ExitStatus status_of(const api::Plan& plan,
                     proto::DrainRecord::Kind kind = proto::DrainRecord::EMPTY_PLACES);

// Each prints the result, and sets the exit status.
void run_drain(Invocation& invocation, api::DrainRequest request, const DrainOptions& options);
void see_through(Invocation& invocation, api::Drain drain, const ReportFile& report);

}  // namespace gangway::cli
