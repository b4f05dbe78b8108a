about: Radars look only to seaward and have wide blind sectors. Cameras have narrow views.
radars: {view_deg: 170, shadows: 4, shadow_deg: [2, 10]}
cameras: {view_deg: 70, shadows: 2}
