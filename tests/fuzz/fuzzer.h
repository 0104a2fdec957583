// What every fuzzer shares. Each defines seeds() and try_input(); an input may be refused with an
// Error, but must not crash, hang, trip a sanitizer or throw anything else.
#pragma once

#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "support/scratch.h"

namespace gangway::fuzz {

// Valid inputs to start from. They are made by the code that writes the format, so that they cannot
// fall behind it.
std::vector<std::string> seeds();
void try_input(Bytes input);

inline const Scratch& scratch() {
  static const Scratch kScratch;
  return kScratch;
}

}  // namespace gangway::fuzz

// Adds a folder of seeds to the command line, unless that names inputs of its own.
extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  using namespace gangway::fuzz;
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  static std::string corpus = scratch() / "corpus";
  std::filesystem::create_directory(corpus);
  int count = 0;
  for (const std::string& seed : seeds()) scratch().write(fmt::format("corpus/{}", ++count), seed);

  static std::vector<char*> arguments(*argv, *argv + *argc);
  if (arguments.size() == 1 || arguments.back()[0] == '-') arguments.push_back(corpus.data());
  *argc = arguments.size();
  *argv = arguments.data();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    gangway::fuzz::try_input({data, size});
  } catch (const gangway::Error&) {
  }
  return 0;
}
