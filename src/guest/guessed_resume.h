// Carries one fact from an instance to whoever settles its move, which may be a later daemon: it
// has been resumed although its user may have suspended it. `directory` is the instance's.
#pragma once

#include "base/file.h"

namespace gangway::guest {

inline Path guessed_resume_note(const Path& directory) { return directory / "guessed-resume"; }

}  // namespace gangway::guest
