#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "base/file.h"

namespace gangway {

// A directory that lasts as long as this object.
class Scratch {
 public:
  Scratch() {
    std::string pattern = std::filesystem::temp_directory_path() / "gangway-test-XXXXXX";
    root_ = mkdtemp(pattern.data());
  }
  // The test's daemons are never stopped, so a write that a thread has begun may still add a file.
  ~Scratch() {
    std::error_code error;
    do {
      std::filesystem::remove_all(root_, error);
    } while (error == std::errc::directory_not_empty);
  }

  Path operator/(std::string_view name) const { return root_ / name; }
  Path write(std::string_view name, std::string_view content) const {
    std::ofstream(root_ / name) << content;
    return root_ / name;
  }

 private:
  Path root_;
};

// Matches a function that throws an Error of this kind, with this in its text.
inline auto Fails(Error::Kind kind, const std::string& text) {
  using namespace testing;
  return Throws<Error>(
      AllOf(Property(&Error::kind, kind), Property(&Error::what, HasSubstr(text))));
}

}  // namespace gangway
