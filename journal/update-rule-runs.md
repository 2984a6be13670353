# Every run behind the update rule

The raw figures of [the update rule](update-rule.md) and [the stand-in](stand-in.md). Each block begins with the
settings that its runs share. A row gives what differs, and the validation loss after each quarter of the run; a dash
means that no version was measured near that point, or that the run had diverged.

`g` is the gain and `c` the lead. `T` is the steps in a version, with the bits and delay that the main job's links
give it; `B` is the bits, with 6.5 steps a bit. `tau` is the steps that momentum lasts. Other names are flags of
`headwater-study`; `pull`, `look-ahead-growth` and `round-rate`, `-boost` and `-momentum` were those of the ideas that lost.

## Stand-in, first sweeps

No preview, and no time for a round's reply. Unstated settings are the first design's, and `look-ahead` is in units of eta mu^2.

```
values=300000
 2.746  2.369  2.183  2.063  rate-factor=0.25
 2.575  2.244  2.082  1.973  rate-factor=0.5
 1.986  1.804  1.726  1.678  rate-factor=0.5 synchronous
 2.442  2.166  2.021  1.927  rate-factor=1
 1.940  1.777  1.716  1.676  rate-factor=1 synchronous
 2.372  2.145  2.019  1.961  rate-factor=2
 1.948  1.811  1.752  1.722  rate-factor=2 synchronous
 2.368  2.173  2.066  1.999  rate-factor=4
 1.984  1.866  1.820  1.796  rate-factor=4 synchronous
 2.537  2.248  2.106  2.010  round-momentum=0.5 rate-factor=0.5
 2.464  2.233  2.098  2.011  round-momentum=0.5 rate-factor=1
 2.730  2.499  2.388  2.319  round-momentum=0.8 rate-factor=0.25
 2.798  2.600  2.542  2.493  round-momentum=0.8 rate-factor=0.5
 2.772  2.420  2.255  2.152  sites=12 rate-factor=0.25
 2.615  2.320  2.186  2.113  sites=12 rate-factor=0.5
 2.546  2.282  2.146  2.070  sites=12 rate-factor=0.5 eta=1 mu=0 beta=1 bits=32
 2.512  2.286  2.190  2.137  sites=12 rate-factor=1
 2.426  2.186  2.075  2.010  sites=12 rate-factor=1 eta=1 mu=0 beta=1 bits=32
 2.471  2.294  2.240  2.218  sites=12 rate-factor=2
 2.364  2.164  2.075  2.040  sites=12 rate-factor=2 eta=1 mu=0 beta=1 bits=32
```

```
values=2000000 loss-every=100
 2.491  2.163  1.995  1.881  rate-factor=0.5
 2.385  2.124  1.968  1.862  rate-factor=1
 2.342  2.130  1.977  1.890  rate-factor=2
 2.466  2.204  2.070  1.987  sites=12 rate-factor=0.5 eta=1 mu=0 beta=1 bits=32
 2.385  2.146  2.031  1.967  sites=12 rate-factor=1 eta=1 mu=0 beta=1 bits=32
 2.345  2.143  2.036  1.987  sites=12 rate-factor=2 eta=1 mu=0 beta=1 bits=32
```

```
values=10000000 loss-every=300 sites=12 eta=1 mu=0 beta=1 bits=32
 2.398  2.150  2.011  1.933  rate-factor=0.5
 2.353  2.122  1.991  1.926  rate-factor=1
 2.319  2.103  1.989  1.932  rate-factor=2
```

```
values=300000 steps=600
 2.763  2.388  2.217  2.111  B=2 eta=0.25 mu=0.8
 2.771  2.397  2.225  2.117  B=2 eta=0.25 mu=0.9
 2.783  2.432  2.275  2.179  B=2 eta=0.25 mu=0.95 look-ahead=1
 3.288  3.301  3.457  3.551  B=2 eta=0.25 mu=0.95 look-ahead=10
 2.812  2.427  2.254  2.152  B=2 eta=0.25 mu=0.95 look-ahead=4
 2.769  2.378  2.202  2.094  B=2 eta=0.5 mu=0.8
 2.837  2.481  2.314  2.216  B=2 eta=0.5 mu=0.9
 3.321  3.512  4.745  4.870  B=2 eta=0.5 mu=0.9 beta=0.3
 2.753  2.467  2.304  2.208  B=2 eta=0.5 mu=0.9 beta=1
 3.366  3.632  3.577  3.800  B=2 eta=0.5 mu=0.9 look-ahead=3
 4.769  8.024      -      -  B=2 eta=0.5 mu=0.9 look-ahead=6
 2.996  2.710  2.667  2.772  B=4 beta=0.3
 2.781  2.392  2.253  2.187  B=4 beta=1
 2.773  2.429  2.336  2.277  B=4 beta=1.3
 2.652  2.321  2.167  2.075  B=4 delay-steps=0 eta=0.5 look-ahead=0
 2.622  2.282  2.124  2.027  B=4 delay-steps=0 eta=0.5 look-ahead=1
 2.690  2.374  2.237  2.149  B=4 delay-steps=0 eta=1 look-ahead=0
 3.282  4.320  3.480  3.279  B=4 delay-steps=0 eta=1 look-ahead=1
 2.856  2.432  2.245  2.140  B=4 eta=0.3 mu=0.9
 2.837  2.388  2.197  2.091  B=4 eta=0.7 mu=0.6
 2.930  2.532  2.399  2.343  B=4 eta=0.7 mu=0.8
 2.992  2.690  2.711  2.763  B=4 eta=0.7 mu=0.9
 3.112  2.767  2.934  2.961  B=4 eta=1 mu=0.6
 3.485  3.599  5.677  5.339  B=4 eta=1 mu=0.8
 3.820  5.226 10.482      -  B=4 eta=1 mu=0.9
 2.908  2.511  2.319  2.221  B=4 look-ahead=0
 2.884  2.507  2.378  2.316  B=4 look-ahead=2
 3.240  2.992  2.993  3.298  B=4 look-ahead=4
 2.957  2.525  2.328  2.223  B=4 round-rate=0.6
 2.778  2.407  2.248  2.166  B=4 round-rate=1.5
 2.766  2.415  2.263  2.177  B=4 round-rate=2
 2.822  2.407  2.230  2.132  B=4 round-steps=1
 2.828  2.418  2.240  2.144  B=4 round-steps=2
 2.849  2.482  2.315  2.220  B=4 round-steps=8
 2.826  2.436  2.267  2.152  bits=32 version-steps=4 delay-steps=0 eta=0.3 look-ahead=0
 2.568  2.191  2.012  1.910  bits=32 version-steps=4 delay-steps=0 eta=0.3 look-ahead=3
 3.584  4.488  4.006  3.744  bits=32 version-steps=4 delay-steps=0 eta=1 look-ahead=0
 2.738  2.514  2.347  2.244  bits=32 version-steps=4 delay-steps=0 eta=1 look-ahead=3
```

```
values=300000 steps=600 loss-every=72 bits=32 version-steps=6.5 delay-steps=9 beta=1
 2.758  2.399  2.221  2.107  g=1 c=1 mu=0.8 round-rate=1
 2.698  2.356  2.182  2.066  g=1 c=1 mu=0.8 round-rate=1 round-boost=1 round-momentum=0.8
 2.722  2.348  2.172  2.052  g=1 c=1 mu=0.8 round-rate=1 round-boost=1 round-momentum=0.95
 2.740  2.447  2.293  2.184  g=1 c=1 mu=0.8 round-rate=1 round-boost=3 round-momentum=0.8
 2.716  2.372  2.201  2.082  g=1 c=1 mu=0.8 round-rate=1 round-boost=3 round-momentum=0.95
 2.717  2.441  2.289  2.192  g=1 c=1 mu=0.8 round-rate=2
 2.706  2.441  2.287  2.188  g=1 c=1 mu=0.8 round-rate=2 round-boost=1 round-momentum=0.8
 2.710  2.430  2.277  2.175  g=1 c=1 mu=0.8 round-rate=2 round-boost=1 round-momentum=0.95
 2.737  2.491  2.352  2.246  g=1 c=1 mu=0.8 round-rate=2 round-boost=3 round-momentum=0.8
 2.705  2.442  2.280  2.171  g=1 c=1 mu=0.8 round-rate=2 round-boost=3 round-momentum=0.95
 2.703  2.470  2.329  2.244  g=1 c=1 mu=0.8 round-rate=3
 2.726  2.351  2.170  2.052  g=2 c=1 mu=0.9
 2.877  2.428  2.225  2.095  g=2 c=1 mu=0.96
 2.745  2.339  2.148  2.027  g=2 c=1.5 mu=0.9
 2.966  2.450  2.224  2.083  g=2 c=1.5 mu=0.96
 2.748  2.423  2.256  2.148  g=3 c=1 mu=0.96 round-rate=1.5
 2.765  2.410  2.247  2.139  g=4 c=1 mu=0.9
 2.748  2.381  2.213  2.100  g=4 c=1 mu=0.96
 2.735  2.363  2.198  2.077  g=4 c=1.5 mu=0.9
 2.776  2.364  2.183  2.061  g=4 c=1.5 mu=0.96
```

```
values=300000 steps=600 loss-every=60 B=1
 3.204  3.291  3.086  2.966  g=1.399 mu=0.880 c=3.158 beta=0.739 round-rate=0.881
 2.751  2.325  2.141  2.027  g=1.700 mu=0.879 c=1.211 beta=0.952 round-rate=0.969
 2.775  2.334  2.144  2.026  g=1.795 mu=0.900 c=1.282 beta=0.896 round-rate=0.965
 2.947  2.431  2.212  2.081  g=1.898 mu=0.944 c=1.494 beta=1.066 round-rate=0.753
 2.784  2.392  2.220  2.106  g=1.928 mu=0.720 c=1.700 beta=1.846 round-rate=0.542
 2.844  2.419  2.231  2.113  g=1.960 mu=0.895 c=1.067 beta=1.478 round-rate=0.600
 2.773  2.346  2.159  2.042  g=1.986 mu=0.848 c=1.296 beta=0.791 round-rate=0.811
 2.770  2.338  2.149  2.032  g=2.200 mu=0.880 c=1.400 beta=1.000 round-rate=0.800
 2.783  2.348  2.160  2.040  g=2.437 mu=0.906 c=1.512 beta=1.264 round-rate=0.789
 2.821  2.500  2.383  2.295  g=2.470 mu=0.862 c=1.837 beta=0.676 round-rate=1.067
 2.776  2.372  2.188  2.071  g=2.550 mu=0.745 c=1.312 beta=0.938 round-rate=0.850
 2.785  2.352  2.165  2.046  g=2.696 mu=0.857 c=1.529 beta=1.116 round-rate=0.663
 2.802  2.362  2.170  2.049  g=2.847 mu=0.881 c=1.618 beta=1.050 round-rate=0.661
 2.874  2.501  2.335  2.230  g=3.460 mu=0.880 c=0.621 beta=1.353 round-rate=0.726
```

```
values=300000 steps=480 loss-every=80 bits=32 version-steps=4 delay-steps=8 beta=1 g=2 c=1.3 mu=0.93
 2.842  2.319  2.124  1.998  delay-steps=0
 2.784  2.297  2.110  1.985  delay-steps=0 g=3 mu=0.9
 2.906  2.367  2.164  2.034  delay-steps=4
 2.955  2.438  2.240  2.105  delay-steps=8
 2.937  2.421  2.226  2.099  pull=0.15 beta=0.5 g=2
 3.019  2.527  2.343  2.223  pull=0.15 beta=0.5 g=4
 2.930  2.410  2.218  2.092  pull=0.15 beta=1 g=2
 2.989  2.487  2.307  2.186  pull=0.15 beta=1 g=4
 2.999  2.537  2.368  2.261  pull=0.25 g=4 c=2.5 beta=1
 2.930  2.432  2.248  2.124  pull=0.25 g=4 c=2.5 beta=2
 2.963  2.441  2.236  2.102  pull=0.4 beta=0.5 g=2
 3.073  2.605  2.427  2.316  pull=0.4 beta=0.5 g=4
 2.938  2.411  2.212  2.082  pull=0.4 beta=1 g=2
 2.970  2.476  2.290  2.166  pull=0.4 beta=1 g=4
 2.946  2.428  2.229  2.091  round-steps=1
 2.949  2.431  2.231  2.094  round-steps=2
```

```
values=300000 steps=560 loss-every=110 bits=0.6 version-steps=4 delay-steps=8
 2.836  2.356  2.155  2.033  g=1.411 mu=0.890 c=1.441 beta=1.140 pull=0.379 round-boost=0.399
 2.770  2.342  2.157  2.042  g=1.417 mu=0.781 c=1.141 beta=1.001 pull=0.457 round-boost=0.106
 2.771  2.343  2.156  2.038  g=1.432 mu=0.776 c=1.073 beta=0.872 pull=0.352 round-boost=0.253
 2.807  2.357  2.159  2.036  g=1.447 mu=0.867 c=1.195 beta=0.818 pull=0.449 round-boost=0.505
 2.796  2.345  2.149  2.026  g=1.460 mu=0.837 c=1.386 beta=0.850 pull=0.607 round-boost=0.338
 2.902  2.403  2.191  2.062  g=1.472 mu=0.938 c=1.137 beta=0.872 pull=0.481 round-boost=0.157
 2.786  2.341  2.147  2.028  g=1.583 mu=0.828 c=1.584 beta=0.871 pull=0.387 round-boost=0.221
 2.864  2.377  2.167  2.039  g=1.595 mu=0.914 c=1.626 beta=0.915 pull=0.394 round-boost=0.183
 2.811  2.386  2.192  2.070  g=1.701 mu=0.813 c=0.596 beta=0.876 pull=0.523 round-boost=0.037
 2.770  2.336  2.145  2.025  g=1.746 mu=0.825 c=1.272 beta=1.087 pull=0.572 round-boost=0.228
 2.788  2.350  2.156  2.035  g=1.816 mu=0.863 c=1.231 beta=0.988 pull=0.470 round-boost=0.212
 2.807  2.365  2.169  2.046  g=1.888 mu=0.893 c=1.191 beta=0.899 pull=0.386 round-boost=0.198
 2.899  2.572  2.410  2.311  g=1.896 mu=0.745 c=1.249 beta=0.957 pull=0.483 round-boost=2.868
 2.797  2.379  2.188  2.065  g=1.980 mu=0.872 c=0.919 beta=1.060 pull=0.546 round-boost=0.485
 2.817  2.384  2.190  2.066  g=1.986 mu=0.905 c=1.007 beta=0.896 pull=0.389 round-boost=0.405
 2.796  2.364  2.170  2.048  g=2.000 mu=0.880 c=1.100 beta=1.000 pull=0.450 round-boost=0.250
 2.777  2.346  2.155  2.034  g=2.014 mu=0.849 c=1.201 beta=1.116 pull=0.521 round-boost=0.154
 2.800  2.360  2.164  2.041  g=2.020 mu=0.888 c=1.316 beta=0.943 pull=0.371 round-boost=0.129
 2.798  2.369  2.175  2.053  g=2.083 mu=0.891 c=0.956 beta=1.122 pull=0.570 round-boost=0.204
 2.860  2.389  2.189  2.063  g=2.110 mu=0.944 c=0.969 beta=1.044 pull=0.420 round-boost=0.022
 2.792  2.364  2.171  2.051  g=2.258 mu=0.886 c=1.093 beta=1.150 pull=0.364 round-boost=0.134
 2.813  2.362  2.164  2.039  g=2.302 mu=0.917 c=1.412 beta=1.120 pull=0.627 round-boost=0.179
 2.821  2.386  2.192  2.065  g=2.326 mu=0.915 c=1.327 beta=0.976 pull=0.483 round-boost=0.427
 2.833  2.412  2.219  2.096  g=2.337 mu=0.831 c=1.051 beta=0.857 pull=0.583 round-boost=0.113
 2.901  2.484  2.302  2.174  g=2.351 mu=0.923 c=2.030 beta=1.142 pull=0.387 round-boost=1.682
 2.851  2.451  2.269  2.167  g=2.508 mu=0.833 c=0.744 beta=1.093 pull=0.514 round-boost=0.341
 2.825  2.413  2.222  2.099  g=2.748 mu=0.892 c=1.339 beta=0.913 pull=0.530 round-boost=0.197
 2.804  2.395  2.206  2.086  g=2.764 mu=0.892 c=1.013 beta=1.223 pull=0.451 round-boost=0.124
```

## Stand-in, with the product's pipeline

No warm-up. Unstated settings are the first design's.

```
values=300000 steps=600 loss-every=75 preview-steps=1.3 T=8 beta=1 g=2 c=1.35 tau=45
 2.711  2.320  2.145  2.039  T=12
 2.712  2.319  2.146  2.039  T=16
 2.773  2.353  2.166  2.052  T=16 tau=90
 2.727  2.317  2.132  2.016  T=4
 2.716  2.318  2.139  2.027  T=8
 2.800  2.360  2.166  2.046  T=8 tau=90
 2.721  2.325  2.145  2.032  beta=0.7
 2.722  2.323  2.146  2.035  beta=1.25
 2.701  2.308  2.129  2.017  bits=32
 2.717  2.328  2.151  2.039  c=1.05
 2.733  2.319  2.137  2.025  c=1.7
 2.753  2.341  2.160  2.047  g=1.5
 2.730  2.350  2.180  2.065  g=3
 2.721  2.318  2.138  2.026  look-ahead-growth=0.15
 2.718  2.323  2.143  2.031  look-ahead-growth=0.15 c=1.2 beta=0.8
 2.733  2.366  2.203  2.087  preview-steps=no
 2.711  2.316  2.139  2.029  pull=0.6
 2.722  2.317  2.137  2.026  pull=0.6 c=1.7
 2.699  2.301  2.115  1.998  round-steps=2
 2.729  2.331  2.151  2.038  seal-lag-steps=3.5
 2.693  2.307  2.136  2.028  tau=25
```

```
values=1000000 loss-every=108
 2.443  2.176  2.038  1.933  T=27 look-ahead=0.405
```

```
values=1000000 steps=800 loss-every=100 preview-steps=1.3 T=8 beta=1 g=2 c=1.45 tau=40
 2.494  2.164  2.004  1.906  T=16
 2.492  2.148  1.978  1.875  T=4 g=2.5 c=1.7
 2.500  2.162  1.994  1.891  T=8
 2.517  2.177  2.011  1.906  g=1.6 c=1.3
 2.495  2.153  1.990  1.890  g=2.2 c=2 tau=25
 2.525  2.178  2.005  1.894  g=2.7 c=1.5 tau=70
 2.516  2.169  1.999  1.892  g=2.7 c=1.9 beta=1.2
 2.535  2.178  2.007  1.901  round-rate=0.7 g=3 c=2.1 beta=1.3
 2.470  2.126  1.956  1.854  round-steps=2
```

```
values=300000 steps=600 loss-every=75 preview-steps=1.3 T=8 beta=0.7 g=2.3 c=0.95 tau=50
 2.803  2.358  2.178  2.070  T=27 tau=76 c=1.17
 2.746  2.360  2.180  2.062  T=4
 2.736  2.353  2.177  2.063  T=8
 2.750  2.368  2.193  2.078  beta=0.5
 2.766  2.379  2.202  2.086  beta=0.5 c=0.75 g=2
 2.722  2.331  2.152  2.039  beta=0.85 c=1.1 g=2
 2.754  2.365  2.188  2.073  c=0.75 g=2
 2.725  2.339  2.162  2.047  c=1.15
 2.731  2.344  2.167  2.053  g=2
 2.723  2.330  2.148  2.030  round-steps=2
```

```
values=300000 steps=600 loss-every=75 preview-steps=1.3 T=8 beta=0.7 g=2 c=1.15 tau=45
 2.728  2.329  2.154  2.046  T=16
 2.825  2.352  2.173  2.065  T=27 bits=4 eta=0.5
 2.799  2.355  2.176  2.068  T=27 mu=0.7 g=2.3 c=1.2 tau=76
 2.720  2.330  2.153  2.040  T=8
 2.720  2.325  2.146  2.032  c=1.3
 2.720  2.332  2.155  2.042  c=1.3 g=2.3
 2.714  2.321  2.151  2.039  fragments=4 preview-steps=no T=16
 2.705  2.304  2.119  2.004  round-steps=2
```

## Stand-in, with the defaults

Unstated settings are today's, but for 4 steps a round.

```
values=1000000 steps=800 loss-every=80
 2.527  2.154  1.982  1.876  T=8
```

```
values=200000 steps=800 loss-every=100 sites=3,3,3,3,3,3,3,3
 3.267  2.595  2.377      -  T=100
 2.693  2.336  2.202  2.113  T=2 round-steps=2
 3.955  2.978  2.534      -  T=200
 2.760  2.401  2.273  2.197  T=27
 2.654  2.355  2.241  2.164  T=27 delay-steps=2 preview-steps=no
 2.901  2.531  2.388  2.302  T=27 delay-steps=60 preview-steps=no
 2.827  2.497  2.362  2.294  T=27 eta=0.5 mu=0.9 preview-steps=no
 2.738  2.436  2.333  2.262  T=32 round-steps=32 reply-steps=0 seal-lag-steps=0 delay-steps=0 bits=32 eta=0.7 mu=0.6 look-ahead=0
 2.754  2.457  2.346  2.282  T=32 round-steps=32 reply-steps=0 seal-lag-steps=0 delay-steps=0 bits=32 eta=0.7 mu=0.9 look-ahead=0
 2.690  2.343  2.215  2.128  T=4
 2.686  2.345  2.222  2.138  T=8
 2.688  2.344  2.217  2.144  T=8 data-skew=1
 2.794  2.442  2.309  2.237  T=8 delay-steps=26 preview-steps=no
 3.126  2.904  2.756  2.691  T=8 eta=1 mu=0 beta=1 sites=1
 2.940  2.604  2.458  2.377  T=8 eta=1 mu=0 beta=1 sites=1,1,1,1,1,1,1,1
 2.645  2.348  2.224  2.140  T=8 eta=1 mu=0 beta=1 sites=12,6,3,1,1,1
 2.783  2.566  2.458  2.392  T=8 eta=1 mu=0 beta=1 sites=3
 2.730  2.466  2.364  2.291  T=8 eta=1 mu=0 beta=1 sites=3,3
 2.708  2.422  2.311  2.233  T=8 eta=1 mu=0 beta=1 sites=3,3,3,3
 2.694  2.392  2.275  2.193  T=8 eta=1 mu=0 beta=1 sites=3,3,3,3,3,3,3,3
 3.115  2.826  2.704  2.632  T=8 sites=1
 2.950  2.566  2.420  2.362  T=8 sites=1,1,1,1,1,1,1,1
 2.677  2.331  2.194  2.106  T=8 sites=12,6,3,1,1,1
 2.814  2.544  2.422  2.355  T=8 sites=3
 2.759  2.450  2.339  2.266  T=8 sites=3,3
 2.719  2.395  2.278  2.199  T=8 sites=3,3,3,3
 2.334  2.143  2.057  1.989  synchronous
```

```
values=300000 steps=600 loss-every=75
 2.870  2.464  2.292  2.190  T=27 eta=0.5 mu=0.9 preview-steps=no
 2.726  2.309  2.126  2.011  T=8
 2.730  2.309  2.126  2.011  T=8 beta=1
 2.698  2.272  2.086  1.974  T=8 round-steps=2
```

```
values=1000000 loss-every=80
 2.619  2.207  2.021  1.908  T=8 round-steps=2 steps=640
 2.626  2.295  2.161  2.065  T=8 sites=12 steps=800 threads=2
 2.029  1.825  1.732  1.683  synchronous steps=800
```

## Transformer

Here `K` is the sites in a region, `T` the run's steps, `H` the steps in a version, `tau` its delay and `h` the steps in a
round. With `W`, the gain, lead and beta change from `g1`, `c1` and `b1` to `g2`, `c2` and `b2` at that step, or over that
many with `ramp`. `cut` is regions, versions cut off and versions between cuts; `keep` is the share of drift kept.
These losses are on part of the validation set, so they differ by up to 0.01 from the final ones quoted in the summary.

```
K=12 T=1024 lr=0.016 beta=0.7
 2.607  2.412  2.308  2.271  H=28 tau=32 eta=0.5 mu=0.9
```

```
K=12 T=1024 lr=0.016 beta=1
 2.600  2.386  2.300  2.257  H=28 tau=16 c=1.45 mu=0.5 g=2
 2.612  2.415  2.307  2.253  H=28 tau=16 c=1.45 mu=0.77 g=2.5
 2.626  2.422  2.299  2.235  H=28 tau=16 c=1.45 mu=0.77 g=3.3
 2.632  2.467  2.350  2.293  H=28 tau=16 c=1.45 mu=0.9 g=5
 2.604  2.431  2.338  2.299  H=28 tau=32 eta=0.5 mu=0.9 beta=0.7 lr=0.008
 2.527  2.354  2.279  2.244  H=8 tau=4 c=1 mu=0.82 g=1
 2.657  2.443  2.338  2.295  H=8 tau=4 c=1.45 mu=0.82 g=2
 2.684  2.479  2.327  2.268  H=8 tau=4 c=1.45 mu=0.82 g=3
 2.692  2.485  2.376  2.319  H=8 tau=4 c=1.45 mu=0.93 g=2
 2.698  2.493  2.351  2.282  H=8 tau=4 c=1.45 mu=0.93 g=3
 2.699  2.486  2.332  2.265  H=8 tau=4 c=1.45 mu=0.93 g=4
 2.716  2.564  2.438  2.361  H=8 tau=4 c=1.45 mu=0.97 g=5
 3.139  2.923  2.754  2.670  H=8 tau=4 c=2 mu=0.9 g=3.5
 2.664  2.468  2.366  2.330  H=8 tau=4 lr=0.008 c=1.45 mu=0.82 g=2
 2.701  2.498  2.376  2.324  H=8 tau=4 lr=0.008 c=1.45 mu=0.93 g=3
 2.976  2.763  2.622  2.571  H=8 tau=4 lr=0.008 c=2 mu=0.9 g=3.5
 2.666  2.453  2.341  2.293  H=8 tau=8 c=1.45 mu=0.82 g=2
```

```
K=12 T=1024 lr=0.016 beta=1
 2.524  2.343  2.252  2.209  H=28 tau=16 c=1 mu=0.6 g=1.6
 2.568  2.356  2.242  2.190  H=28 tau=16 c=1 mu=0.6 g=2.3
 2.568  2.370  2.256  2.201  H=28 tau=16 c=1 mu=0.77 g=3
 2.562  2.366  2.265  2.210  H=28 tau=16 c=1.2 mu=0.77 g=3
 2.606  2.390  2.287  2.240  H=4 tau=4 c=1 mu=0.93 g=2.3
 2.497  2.308  2.216  2.179  H=8 tau=4 c=0.7 mu=0.82 g=2
 2.505  2.324  2.220  2.171  H=8 tau=4 c=0.7 mu=0.9 g=2.5
 2.667  2.486  2.351  2.288  H=8 tau=4 c=0.7 mu=0.9 g=4
 2.490  2.287  2.178  2.132  H=8 tau=4 c=0.8 beta=0.7 mu=0.86 g=2.5
 2.589  2.408  2.310  2.269  H=8 tau=4 c=1 mu=0.82 g=2
 2.673  2.458  2.325  2.269  H=8 tau=4 c=1 mu=0.82 g=3
 2.571  2.370  2.272  2.230  H=8 tau=4 c=1 mu=0.86 g=2.3 h=2
 2.643  2.426  2.290  2.224  H=8 tau=4 c=1 mu=0.86 g=2.3 lr=0.032
 2.620  2.431  2.322  2.278  H=8 tau=4 c=1 mu=0.9 g=2.5
 2.667  2.452  2.322  2.255  H=8 tau=4 c=1 mu=0.9 g=4
 2.644  2.466  2.356  2.304  H=8 tau=4 c=1 mu=0.95 g=4
 2.616  2.421  2.309  2.269  H=8 tau=4 c=1.2 mu=0.82 g=2
 2.679  2.456  2.341  2.295  H=8 tau=4 c=1.3 beta=1.3 mu=0.86 g=2.5
 2.651  2.451  2.331  2.285  H=8 tau=8 c=1 mu=0.86 g=2.3
 2.503  2.309  2.202  2.150  H=8 tau=8 eta=0.3 mu=0.9 beta=0.7
```

```
K=12 T=1024 lr=0.016 beta=0.7 H=8 tau=4 mu=0.85 g=2.3
 2.502  2.283  2.182  2.139  c=0.75 beta=0.5
 2.568  2.374  2.264  2.220  c=0.95
 2.656  2.445  2.330  2.281  c=0.95 H=4 mu=0.923
 2.548  2.339  2.228  2.186  c=0.95 beta=0.5
 2.505  2.299  2.193  2.147  c=0.95 tau=8
 2.602  2.406  2.307  2.261  c=1.1 beta=0.85 g=2
 2.600  2.420  2.313  2.269  c=1.15
 2.712  2.395  2.315  2.264  c=1.17 mu=0.7 H=100 tau=52
 2.535  2.337  2.235  2.187  c=1.17 mu=0.7 H=28 tau=16
 2.602  2.378  2.260  2.210  c=1.17 mu=0.7 H=28 tau=32
```

```
K=12 T=1024 lr=0.016 beta=0.7 H=8 tau=8 mu=0.837 g=2
 2.501  2.293  2.199  2.158  H=4 mu=0.915 c=0.8
 2.637  2.470  2.366  2.315  H=4 mu=0.915 c=1.15
 2.612  2.425  2.329  2.288  H=4 tau=4 mu=0.915 c=0.7
 2.491  2.299  2.195  2.153  c=1
 2.594  2.417  2.312  2.267  c=1.15
 2.650  2.448  2.344  2.298  c=1.15 seed=1
 2.642  2.444  2.327  2.276  c=1.3
 2.699  2.512  2.394  2.349  c=1.45 beta=1 seed=1
```

```
K=12 T=1024 lr=0.016 H=8 tau=8 mu=0.837 g1=2 g2=2 c1=0.7 c2=1.35 b1=0.7 b2=0.7
 2.500  2.309  2.209  2.162  W=128
 2.509  2.340  2.240  2.195  W=128 H=4 mu=0.915
 2.519  2.323  2.223  2.177  W=128 b2=1
 2.599  2.384  2.278  2.224  W=128 c1=0.5 c2=0.5 b1=0.4 b2=0.4
 2.603  2.410  2.301  2.256  W=128 c1=1 c2=1 seed=1
 2.654  2.510  2.411  2.366  W=128 c1=1.35 c2=0.7
 2.503  2.313  2.219  2.177  W=128 c2=0.7
 2.499  2.290  2.190  2.148  W=128 c2=0.9 c1=0.9 H=4 mu=0.915
 2.507  2.312  2.214  2.173  W=128 c2=0.9 seed=1
 2.502  2.301  2.192  2.135  W=128 c2=1 g2=3
 2.493  2.302  2.207  2.164  W=128 c2=1.15
 2.476  2.289  2.188  2.141  W=128 g1=1 c1=0.5
 2.488  2.290  2.194  2.151  W=128 g1=1 c1=1 b1=1
 2.513  2.313  2.215  2.172  W=128 seed=1
 2.476  2.283  2.185  2.143  W=128 tau=4
 2.503  2.313  2.214  2.169  W=256
 2.488  2.295  2.198  2.157  W=256 ramp=1
 2.494  2.299  2.192  2.147  W=64
```

```
K=12 T=1024 lr=0.016 H=8 tau=8 mu=0.837 W=200 ramp=1 g1=1 g2=2 c1=0.6 c2=1.35 b1=0.7 b2=0.7
 2.628  2.371  2.292  2.226  H=100 tau=52 mu=0.7
 2.458  2.334  2.236  2.180  H=2 h=2 tau=6 mu=0.957
 2.735  2.513  2.378  2.270  H=200 tau=100 mu=0.7
 2.512  2.318  2.222  2.177  H=28 tau=16 mu=0.7
 2.534  2.346  2.243  2.196  H=28 tau=32 mu=0.7
 2.468  2.292  2.204  2.155  H=4 tau=4 mu=0.915
 2.567  2.398  2.311  2.271  K=2 lr=0.008
 2.625  2.477  2.398  2.368  K=2 lr=0.008 W=0 eta=1 mu=0 beta=1
 2.143  2.007  1.908  1.848  W=0 rule="sync"
 2.465  2.272  2.165  2.116  g2=2.5
 2.561  2.338  2.221  2.160  lr=0.032
 2.471  2.278  2.189  2.151  seed=0
 2.469  2.287  2.186  2.145  seed=1
 2.487  2.286  2.185  2.143  seed=2
 2.470  2.279  2.182  2.141  skew=1
```

```
K=4 T=1024 lr=0.016 H=8 tau=8 mu=0.837 W=200 ramp=1 g1=1 g2=2 c1=0.6 c2=1.35 b1=0.7 b2=0.7 skew=1 norm="weights"
 2.524  2.348  2.238  2.186  seed=0
 2.532  2.357  2.249  2.198  seed=0 cut=[2,28,12] keep=0
 2.532  2.360  2.250  2.198  seed=0 cut=[2,28,12] keep=0.036
 2.532  2.361  2.247  2.194  seed=0 cut=[2,28,12] keep=0.3
 2.532  2.364  2.252  2.196  seed=0 cut=[2,28,12] keep=1
 2.543  2.360  2.255  2.206  seed=1
 2.547  2.368  2.249  2.192  seed=1 cut=[2,28,12] keep=0
 2.547  2.367  2.247  2.189  seed=1 cut=[2,28,12] keep=0.036
 2.547  2.367  2.246  2.188  seed=1 cut=[2,28,12] keep=0.3
 2.547  2.373  2.251  2.188  seed=1 cut=[2,28,12] keep=1
```
