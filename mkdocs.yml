# `make docs` builds the site. The pages are also read in the repository, so they keep to GitHub's Markdown.

site_name: embedps
site_description: A replicated, sharded parameter server for embedding tables
site_dir: target/site
strict: true
exclude_docs: /_site/
hooks: [docs/_site/hooks.py]
not_in_nav: /repository/

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

nav:
  - Get started:
      - index.md
      - install.md
      - first-steps.md
  - Concepts:
      - concepts.md
      - guarantees.md
      - limits.md
      - known-issues.md
      - benchmarks.md
      - architecture.md
  - Train:
      - pytorch.md
      - torchrec.md
      - jax.md
      - checkpoints.md
      - experiments.md
      - tables.md
      - python.md
      - life.md
      - inference.md
      - gateway.md
      - snapshots.md
      - following.md
      - export.md
  - Operate:
      - operations.md
      - sizing.md
      - securing.md
      - monitoring.md
      - recovery.md
      - upgrading.md
      - containers.md
      - kubernetes.md
      - ray.md
  - Reference:
      - reference/embedps.md
      - reference/torch.md
      - reference/ray.md
      - reference/commands.md
      - reference/errors.md
      - reference/pytorch-rules.md
      - reference/checkpoint-rules.md
      - reference/save-and-load.md
      - reference/client-rules.md
      - reference/table-rules.md
      - reference/snapshot-rules.md
      - reference/follower-rules.md
      - reference/placement.md
      - reference/overload.md
      - reference/recover.md
      - reference/earlier-upgrades.md
      - Security model: repository/SECURITY.md
      - repository/CHANGELOG.md
      - repository/CONTRIBUTING.md
      - Journal of decisions: repository/journal/README.md

theme:
  name: material
  font: false
  icon:
    logo: material/table-large
  features: [content.code.copy, navigation.footer, navigation.sections, navigation.tabs, search.highlight]
  palette:
    - media: "(prefers-color-scheme: light)"
      primary: indigo
      toggle: {icon: material/weather-night, name: Switch to dark mode}
    - media: "(prefers-color-scheme: dark)"
      scheme: slate
      primary: indigo
      toggle: {icon: material/weather-sunny, name: Switch to light mode}

markdown_extensions:
  - tables
  - toc:
      permalink: true
      toc_depth: 4
      # The same anchors as on GitHub.
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:
        - {name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format ""}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            # From the source alone, so the site builds without Rust or PyTorch.
            allow_inspection: false
            docstring_section_style: list
            filters: ["!^_"]
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_attribute_values: false
            signature_crossrefs: true
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            show_source: false
            show_symbol_type_heading: true
            heading_level: 3
            line_length: 72
