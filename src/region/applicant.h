// A rank's hello, validated.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "base/runs.h"
#include "base/time.h"
#include "headwater/result.h"
#include "net/tls.h"
#include "proto/site.pb.h"
#include "region/update.h"

namespace headwater::regional {

// Both ways. A site is removed only when eight in a row are missing.
constexpr Duration HeartbeatPeriod(Duration silence) { return silence / 10; }

inline constexpr std::size_t kMaxSiteNameBytes = 200;
inline constexpr std::uint32_t kMaxRanks = 4096;

struct Applicant {
  std::string name;
  std::uint32_t rank = 0;
  std::uint32_t ranks = 1;
  std::uint64_t session = 0;
  std::shared_ptr<const Layout> layout;
  std::vector<DType> types;        // Of its own layout, which the run's may replace.
  std::uint32_t fp32_tensors = 0;  // As CountNeedingFp32, once the run's layout is known.
  Share holds;
  std::optional<Version> newest_seen;  // No older than held's version.
  std::optional<RegionalLabel> held;
  std::optional<Digest> weights;
  std::uint64_t last_receipt = 0;
  std::vector<DeltaId> awaits;
  proto::Unanswered unanswered;
  std::vector<proto::NewestUpdate> newest;  // With Hello::refused_before.
  std::uint64_t incarnation = 0;
  std::optional<RegionalLabel> portions_of;
  Portions held_portions;
  std::uint64_t patched_stripes = 0;
  std::uint64_t unlike_stripes = 0;
  double upload_s = 0;
  std::uint64_t launch = 0;
  Identity credential;
  proto::RecipeClaim recipe;
};

// Whether it has 1 to kMaxSiteNameBytes bytes and no control characters.
bool IsSiteName(const std::string& name);

// Fails unless the holder of `credential` may be the site `name` of `region`.
Status CheckCredential(const Identity& credential, const std::string& region,
                       const std::string& name);

// Refuses a hello that is malformed, or that `credential` doesn't allow in `region`.
Result<Applicant> ReadHello(const proto::Hello& hello, const Identity& credential,
                            const std::string& region);

}  // namespace headwater::regional
