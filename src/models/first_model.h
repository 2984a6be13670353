// The saved model that a run starts from.
//
// A run must have the tensors' order, roles, ties and kinds as its sites do, and safetensors knows
// none of these. An export adds them as metadata. With any other file, the first site describes the
// model, and the file gives its values by name.
#pragma once

#include "base/ids.h"
#include "models/saved_model.h"
#include "region/regional_tier.h"

namespace headwater {

class FirstModel {
 public:
  // `path` is as for SavedModel::Open.
  static Result<FirstModel> Open(const Path& path);

  // Whether a run of that many stripes can start from it, and an export is as it was written.
  [[nodiscard]] Status Check(std::uint32_t stripes) const;
  // As one file. Returns that file's digest. If `named` is another digest, in hex, it fails and
  // leaves `path` alone.
  [[nodiscard]] Result<Digest> SaveAs(const Path& path, const std::string& named) const;
  // Fails unless it is the one file with that digest, in hex.
  [[nodiscard]] Status Is(const std::string& digest) const;
  // Cheap, and the same for copies of one file.
  [[nodiscard]] std::string name() const { return saved_.parts()[0].header.Hex(); }

  [[nodiscard]] bool is_export() const { return layout_ != nullptr; }
  // Requires is_export(). It reads only the values of that stripe.
  [[nodiscard]] Result<FirstWeights> Read(StripeId stripe, std::uint32_t stripes) const;

  // Fails unless it has every parameter of a site's model, in the same shape.
  [[nodiscard]] Status Fits(const Layout& layout) const;
  // A stripe of a site's weights, with the file's values and fingerprints in place of the site's.
  [[nodiscard]] Result<FirstWeights> Fill(const FirstWeights& site, StripeId stripe,
                                          std::uint32_t stripes) const;

 private:
  // For each tensor of a model. Null where the file lacks a buffer or a frozen tensor.
  using Sources = std::vector<const SavedModel::Entry*>;

  FirstModel(Path path, SavedModel checkpoint, std::shared_ptr<const Layout> layout)
      : path_(std::move(path)), saved_(std::move(checkpoint)), layout_(std::move(layout)) {}

  [[nodiscard]] Result<Sources> SourcesOf(const std::vector<TensorSpec>& tensors) const;
  [[nodiscard]] Result<FirstWeights> ReadInto(Floats weights, std::shared_ptr<const Layout> layout,
                                              Range stripe) const;
  [[nodiscard]] Result<std::shared_ptr<const Layout>> WithOwnFingerprints(
      std::shared_ptr<const Layout> layout, StripeId stripe) const;
  [[nodiscard]] Status CheckExport(std::uint32_t stripes) const;
  [[nodiscard]] Status CheckValues() const;

  Path path_;
  SavedModel saved_;
  std::shared_ptr<const Layout> layout_;  // Only of an export.
};

}  // namespace headwater
